{{- define "labels" -}}
app.kubernetes.io/name: plasmid
app.kubernetes.io/instance: {{ (index . 0).Release.Name | quote }}
app.kubernetes.io/component: {{ index . 1 }}
{{- end }}

{{- define "image" -}}
image: {{ required "set `image` to that of deploy/Dockerfile" .Values.image | quote }}
{{- end }}

{{/* Of a pod. The second item is .Values.node or .Values.catalog. */}}
{{- define "pod" -}}
{{- $user := int (index . 0).Values.user -}}
automountServiceAccountToken: false
enableServiceLinks: false
securityContext:
  runAsUser: {{ $user }}
  runAsGroup: {{ $user }}
  fsGroup: {{ $user }}
nodeSelector: {{ toJson (index . 1).nodeSelector }}
tolerations: {{ toJson (index . 1).tolerations }}
{{- end }}

{{- define "unprivileged" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{- define "secret" -}}
{name: secret, secret: {secretName: {{ quote .Values.secretName }}, defaultMode: 288}}
{{- end }}

{{/* The arguments that the catalog and its --init share. */}}
{{- define "storage" -}}
{{- with .Values.catalog.etcd -}}
- --etcd={{ join "," . }}
- --etcd-prefix=/{{ $.Release.Namespace }}/{{ $.Release.Name }}
{{- else -}}
- --dir=/mnt/catalog/records
{{- end }}
{{- range .Values.catalog.extraArgs }}
- {{ quote . }}
{{- end }}
{{- end }}

{{- define "records" -}}
{{- if .Values.catalog.etcd -}}
{name: records, emptyDir: {}}
{{- else -}}
{name: records, persistentVolumeClaim: {claimName: {{ .Release.Name }}-catalog}}
{{- end }}
{{- end }}
