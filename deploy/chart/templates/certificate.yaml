{{- if .Values.certManager.issuerRef }}
{{- $region := include "tracefold.region" . }}
# A certificate names its holder's role and region, as docs/internals/formats/peer.md describes.
apiVersion: cert-manager.io/v1
kind: Certificate
metadata:
  name: {{ quote .Release.Name }}
  labels: {{- include "tracefold.labels" . | nindent 4 }}
spec:
  secretName: {{ .Release.Name }}-tls
  issuerRef: {{ toJson .Values.certManager.issuerRef }}
  privateKey: {algorithm: ECDSA}
  usages: [digital signature, server auth, client auth]
  commonName: {{ quote .Release.Name }}
  subject:
    organizationalUnits: [{{ .Values.role }}]
    {{- with $region }}
    localities: [{{ quote . }}]
    {{- end }}
  dnsNames:
    - {{ sha256sum $region | trunc 24 }}.{{ .Values.role }}.tracefold.invalid
    - {{ .Release.Name }}.{{ .Release.Namespace }}.svc
    - localhost
    {{- range .Values.certManager.dnsNames }}
    - {{ quote . }}
    {{- end }}
{{- end }}
