{{- define "tracefold.pod" }}
serviceAccountName: {{ quote .Release.Name }}
terminationGracePeriodSeconds: {{ int .Values.drainSeconds }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
# Two pods on one machine would be two copies, or two voters, that fail together.
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels: {{- include "tracefold.labels" . | nindent 12 }}
containers:
  - name: tracefold
    image: {{ required "set image to one that you built from the Dockerfile" .Values.image | quote }}
    command: [/usr/bin/tracefold, {{ .Values.role }}, --config, /etc/tracefold/config/node.yaml]
    lifecycle:
      preStop:
        exec:
          command: [/usr/bin/tracefold, leave, --if-scaled-down, --config, /etc/tracefold/config/node.yaml]
    env:
      - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
      {{- range .Values.env }}
      - {{ toJson . }}
      {{- end }}
    ports:
      {{- range $name, $port := include "tracefold.ports" . | fromYaml }}
      - {name: {{ $name }}, containerPort: {{ $port }}}
      {{- end }}
    # There is no liveness probe. A node that is stuck starts again by itself, and one that is busy must not be killed.
    readinessProbe:
      httpGet: {path: /readyz, port: http, scheme: HTTPS}
      periodSeconds: 2
      timeoutSeconds: 2
    {{- /* A node sees only limits. Without one it would take all the host's cores for its own, and understate its load. */}}
    {{- $limits := merge (deepCopy (.Values.resources.limits | default dict)) (pick (.Values.resources.requests | default dict) "cpu" "memory") }}
    resources: {{ merge (dict "limits" $limits) .Values.resources | toJson }}
    securityContext:
      allowPrivilegeEscalation: false
      readOnlyRootFilesystem: true
      capabilities: {drop: [ALL]}
    volumeMounts:
      - {name: data, mountPath: /var/lib/tracefold}
      - {name: config, mountPath: /etc/tracefold/config}
      - {name: secret, mountPath: /etc/tracefold/secret}
      {{- if .Values.certManager.issuerRef }}
      - {name: tls, mountPath: /etc/tracefold/tls}
      {{- end }}
volumes:
  - {name: config, configMap: {name: {{ quote .Release.Name }}}}
  - {name: secret, secret: {secretName: {{ .Values.secret | default .Release.Name | quote }}}}
  {{- if .Values.certManager.issuerRef }}
  - {name: tls, secret: {secretName: {{ .Release.Name }}-tls}}
  {{- end }}
{{- end -}}
{{- $pod := include "tracefold.pod" . | fromYaml }}
{{- range $field, $value := .Values.podSpec }}{{ $_ := set $pod $field $value }}{{ end -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ quote .Release.Name }}
  labels: {{- include "tracefold.labels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-peers
  replicas: {{ .Values.replicas }}
  podManagementPolicy: Parallel # no voter is ready alone
  updateStrategy: {type: {{ .Values.updateStrategy }}}
  selector:
    matchLabels: {{- include "tracefold.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tracefold.labels" . | nindent 8 }}
      annotations: {{ merge (dict "checksum/config" (include (print .Template.BasePath "/config.yaml") . | sha256sum)) .Values.podAnnotations | toJson }}
    spec: {{- toYaml $pod | nindent 6 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ .Values.storage.size }}}}
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ quote .Release.Name }}
  labels: {{- include "tracefold.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "tracefold.labels" . | nindent 6 }}
