{{- $hosts := dict }}
{{- range .Values.processes }}
{{- range .listens }}
{{- $_ := set $hosts .service (append (default list (get $hosts .service)) .) }}
{{- end }}
{{- end }}
{{- range $service, $ports := $hosts }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $service }}
  labels: {{- include "ferry.release" $ | nindent 4 }}
  annotations: {{- merge (dict "external-dns.alpha.kubernetes.io/hostname" (first $ports).host) $.Values.service.annotations | toYaml | nindent 4 }}
spec:
  type: {{ $.Values.service.type }}
  # No node is ready before it has reached others.
  publishNotReadyAddresses: true
  selector:
    {{- include "ferry.release" $ | nindent 4 }}
    ferry.service/{{ $service }}: "true"
  # A port's name is on only one of the host's pods.
  ports:
    {{- range $ports }}
    - { name: p{{ .port }}, port: {{ .port }}, targetPort: p{{ .port }} }
    {{- end }}
{{- end }}
