{{- if and (gt (len .Values.cells) 1) (not .Values.settings.etcd) }}
{{- fail "several cells find each other through etcd: set `settings.etcd`" }}
{{- end }}
{{- range $number, $cell := .Values.cells | default (dict "0" dict) }}
{{- range $role := list "host" "gateway" }}
{{- include "ironfield.nodes" (dict "root" $ "number" $number "cell" $cell "role" $role) }}
{{- end }}
{{- end }}
