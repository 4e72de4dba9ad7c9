{{- define "tracefold.config" }}
{{- $domain := printf "%s-peers.%s.svc" .Release.Name .Release.Namespace }}
role: {{ .Values.role }}
name: ${POD_NAME}
peer: ${POD_NAME}.{{ $domain }}:7401
data_dir: /var/lib/tracefold
{{- /* A volume on a host's path or on NFS reports the size of the whole file system, and not of the claim. */}}
disk_bytes: {{ quote .Values.storage.size }}
voters:
{{- range until 3 }}
{{- $name := printf "%s-%d" $.Release.Name . }}
  - {name: {{ $name }}, peer: "{{ $name }}.{{ $domain }}:7401", raft: "{{ $name }}.{{ $domain }}:7402"}
{{- end }}
{{- if .Values.certManager.issuerRef }}
tls: {ca: /etc/tracefold/tls/ca.crt, cert: /etc/tracefold/tls/tls.crt, key: /etc/tracefold/tls/tls.key}
{{- else }}
tls: {ca: /etc/tracefold/secret/ca.crt, cert: /etc/tracefold/secret/node.crt, key: /etc/tracefold/secret/node.key}
{{- end }}
token_file: /etc/tracefold/secret/token
monitor_token_file: /etc/tracefold/secret/monitor.token
{{- range $name, $port := include "tracefold.ports" . | fromYaml }}
{{ replace "-" "_" $name }}: ":{{ $port }}"
{{- end }}
{{- if eq .Values.role "edge" }}
{{- if not .Values.centers }}{{ fail "set centers to where the edges reach the center, such as {center.example.net:7403}" }}{{ end }}
region: {{ include "tracefold.region" . | quote }}
centers: {{ toJson .Values.centers }}
{{- end }}
{{- end -}}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ quote .Release.Name }}
  labels: {{- include "tracefold.labels" . | nindent 4 }}
data:
  node.yaml: |
    {{- mergeOverwrite (include "tracefold.config" . | fromYaml) .Values.config | toYaml | nindent 4 }}
