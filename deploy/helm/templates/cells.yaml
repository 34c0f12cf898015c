{{- if and (gt (len .Values.cells) 1) (not .Values.settings.etcd) }}
{{- fail "several cells find each other through etcd: set `settings.etcd`" }}
{{- end }}
{{- $needsStore := false }}
{{- range $number, $cell := .Values.cells | default (dict "0" dict) }}
{{- $settings := mergeOverwrite (dict) $.Values.settings $.Values.host.settings ($cell.settings | default dict) }}
{{- $needsStore = or $needsStore (not (hasKey $settings "archive")) }}
{{- range $role := list "host" "gateway" }}
{{- include "ironfield.nodes" (dict "root" $ "number" $number "cell" $cell "role" $role) }}
{{- end }}
{{- end }}
{{- if $needsStore }}
{{- include "ironfield.store" . }}
{{- end }}
