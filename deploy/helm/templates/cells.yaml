{{- if and (gt (len .Values.cells) 1) (not .Values.settings.etcd) }}
{{- fail "several cells find each other through etcd: set `settings.etcd`" }}
{{- end }}
{{- $needsStore := false }}
{{- range $number, $cell := .Values.cells | default (dict "0" dict) }}
{{- $settings := dict }}
{{- include "ironfield.gatherSettings" (dict "root" $ "cell" $cell "role" "host" "into" $settings) }}
{{- $needsStore = or $needsStore (not (hasKey $settings "--archive")) }}
{{- if and $.Values.privateHosts (lt (int ($cell.gateways | default 0)) 2) }}
{{- fail (printf "with `privateHosts`, players can reach only gateways: set `cells.%s.gateways` to 2 or more" $number) }}
{{- end }}
{{- range $role := list "host" "gateway" }}
{{- include "ironfield.nodes" (dict "root" $ "number" $number "cell" $cell "role" $role) }}
{{- end }}
{{- end }}
{{- if $needsStore }}
{{- include "ironfield.store" . }}
{{- end }}
