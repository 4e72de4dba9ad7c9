{{- define "tracefold.labels" -}}
app.kubernetes.io/name: tracefold
app.kubernetes.io/instance: {{ quote .Release.Name }}
{{- end }}

{{- define "tracefold.region" -}}
{{ if eq .Values.role "edge" }}{{ .Values.region | default .Release.Name }}{{ end }}
{{- end }}

{{- /* The ports that clients use, by name. */}}
{{- define "tracefold.ports" -}}
{{ if eq .Values.role "edge" }}{http: 4318, otlp-grpc: 4317}{{ else }}{http: 7400, link: 7403}{{ end }}
{{- end }}
