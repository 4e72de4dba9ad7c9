apiVersion: v1
kind: Service
metadata:
  name: {{ quote .Release.Name }}
  labels: {{- include "tracefold.labels" . | nindent 4 }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector: {{- include "tracefold.labels" . | nindent 4 }}
  ports:
    {{- range $name, $port := include "tracefold.ports" . | fromYaml }}
    - {name: {{ $name }}, port: {{ $port }}}
    {{- end }}
---
# This gives each pod its DNS name. The others must reach a pod before it is ready, and while it drains.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-peers
  labels: {{- include "tracefold.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "tracefold.labels" . | nindent 4 }}
  ports:
    - {name: peer, port: 7401}
    - {name: raft, port: 7402}
