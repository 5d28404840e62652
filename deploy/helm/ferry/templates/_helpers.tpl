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

{{/* The settings of the proxy, as a list. Pods reach each other at the first address of each port. */}}
{{- define "ferry.proxy" -}}
{{- $proxy := .Values.proxy }}
{{- if and $proxy.url $proxy.secretName }}{{ fail "set proxy.url or proxy.secretName, and not both" }}{{ end }}
{{- if or $proxy.url $proxy.secretName }}
{{- $except := $proxy.except }}
{{- range .Values.processes }}{{ range .listens }}{{ $except = append $except (first .addresses).host }}{{ end }}{{ end }}
- { name: FERRY_NO_PROXY, value: {{ uniq $except | join "," | quote }} }
- name: FERRY_PROXY
  {{- if $proxy.url }}
  value: {{ $proxy.url | quote }}
  {{- else }}
  valueFrom: { secretKeyRef: { name: {{ $proxy.secretName | quote }}, key: url } }
  {{- end }}
{{- else }}
[]
{{- end }}
{{- end }}
