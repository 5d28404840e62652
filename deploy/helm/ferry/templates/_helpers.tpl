{{- define "ferry.release" -}}
app.kubernetes.io/name: ferry
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "ferry.confined" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: { drop: [ALL] }
{{- end }}

{{/* Two pods with one validator's key could sign twice, so no volume is ever in two. */}}
{{- define "ferry.claim" -}}
- metadata: { name: {{ .name }} }
  spec:
    accessModes: [ReadWriteOncePod]
    {{- with .volume.storageClassName }}
    storageClassName: {{ . | quote }}
    {{- end }}
    resources: { requests: { storage: {{ .volume.size | quote }} } }
{{- end }}
