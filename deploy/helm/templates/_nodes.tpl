{{- define "ironfield.labels" -}}
app.kubernetes.io/name: ironfield
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "ironfield.script" -}}
{{ list "sh" "-c" (print (.root.Files.Get "files/common.sh") (.root.Files.Get (printf "files/%s.sh" .name))) .name | toJson }}
{{- end }}

{{/*
Fills the dictionary `into` with the settings of one `role` in a `cell`, under their flags. It also takes `root`.
A key may be spelt with `_` or `-`. The most specific value prevails, and a null takes the setting away.
*/}}
{{- define "ironfield.gatherSettings" }}
{{- range $settings := list .root.Values.settings (get .root.Values .role).settings .cell.settings }}
{{- $spellings := dict }}
{{- range $key, $value := $settings }}
{{- $flag := print "--" (replace "_" "-" $key) }}
{{- if hasKey $spellings $flag }}
{{- fail (printf "`%s` and `%s` are the same setting: remove one of them" (get $spellings $flag) $key) }}
{{- end }}
{{- $_ := set $spellings $flag $key }}
{{- if kindIs "invalid" $value }}
{{- $_ = unset $.into $flag }}
{{- else }}
{{- $_ = set $.into $flag $value }}
{{- end }}
{{- end }}
{{- end }}
{{- end }}

{{/* The hosts or the gateways of one cell. It takes `root`, `number`, `cell` and `role`. */}}
{{- define "ironfield.nodes" }}
{{- $values := .root.Values }}
{{- $release := .root.Release }}
{{- $own := get $values .role }}
{{- $isHost := eq .role "host" }}
{{- $forHosts := list "--archive" "--avoid-leading" "--balance-after-s" "--cohort-seats" "--compact-every-s" "--disband-after-s" "--disk-reserve-mib" "--failure-timeout-ms" "--linger-s" "--no-balancing" "--peer-address" "--periodic-uploads" "--record-due-within-s" "--remove-after-s" "--replace-after-s" "--retention-days" "--rooms-max" "--rooms-per-group" "--sync-batch-us" }}
{{- $name := printf "%s-%s-%s" $release.Name .number .role }}
{{- $image := .cell.image | default $values.image | quote }}
{{- $takesClients := not (and $isHost $values.privateHosts) }}
{{- $labels := include "ironfield.labels" .root | fromYaml | merge (dict "app.kubernetes.io/component" .role "ironfield/cell" .number) | toJson }}
{{- $confined := dict "allowPrivilegeEscalation" false "readOnlyRootFilesystem" true "capabilities" (dict "drop" (list "ALL")) | toJson }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
spec:
  serviceName: {{ $release.Name }}-nodes
  {{- if $isHost }}
  {{- /* Without `hosts`, an upgrade keeps the number that `kubectl scale` or an autoscaler has set. */}}
  replicas: {{ .cell.hosts | default (lookup "apps/v1" "StatefulSet" $release.Namespace $name | dig "spec" "replicas" 3) }}
  {{- else if not .cell.gatewaysMax }}
  replicas: {{ .cell.gateways | default 0 }}
  {{- end }}
  # No host is ready until others run, when a cell is new or has lost power.
  podManagementPolicy: Parallel
  minReadySeconds: {{ $values.minReadySeconds }}
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
    spec:
      # Each address in a pass must lead to one node. The ports also keep two pods off one machine.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      enableServiceLinks: false
      serviceAccountName: {{ $release.Name }}
      terminationGracePeriodSeconds: {{ $values.terminationGracePeriodSeconds }}
      imagePullSecrets: {{ toJson $values.imagePullSecrets }}
      nodeSelector: {{ merge (dict) (.cell.nodeSelector | default dict) $own.nodeSelector | toJson }}
      tolerations: {{ toJson $own.tolerations }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: {{ ternary "DoNotSchedule" "ScheduleAnyway" $isHost }}
          labelSelector:
            matchLabels: {{ $labels }}
      securityContext:
        runAsUser: 7000
        runAsGroup: 7000
        fsGroup: 7000
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: ironfield
          image: {{ $image }}
          command: {{ include "ironfield.script" (dict "root" .root "name" "start") }}
          args:
            - --cell={{ .number }}
            - --machine=$(NODE_NAME)
            - --advertise=$(HOST_IP)
            - --api=$(HOST_IP):7000
            {{- if $takesClients }}
            - --tls=0.0.0.0:7002
            - --udp=0.0.0.0:7002
            - --websocket=0.0.0.0:7003
            {{- end }}
            - --keys=/etc/ironfield/keys
            - --data=/var/lib/ironfield/data
            - --log-format=json
            {{- if dig "resources" "requests" "cpu" "" $own }}
            - --millicores=$(MILLICORES)
            {{- end }}
            {{- if $isHost }}
            - --peer-address=$(HOST_IP):7001
            {{- end }}
            {{- /* Only the hosts that always exist are named, so that scaling restarts nothing. */}}
            {{- range $index := until 3 }}
            {{- $peer := printf "%s-%s-host-%d.%s-nodes.%s.svc" $release.Name $.number $index $release.Name $release.Namespace }}
            - --peer={{ add (mul (atoi $.number) 1000) 1 $index }}@{{ $peer }}:7001@{{ $peer }}:7000
            {{- end }}
            {{- $settings := dict }}
            {{- include "ironfield.gatherSettings" (dict "root" .root "cell" .cell "role" .role "into" $settings) }}
            {{- $_ := set $settings "--archive" (dig "--archive" (include "ironfield.storeUrl" .root) $settings) }}
            {{- range $flag, $value := $settings }}
            {{- if and (not $isHost) (has $flag $forHosts) }}
            {{- else if kindIs "bool" $value }}
            {{- if $value }}
            - {{ quote $flag }}
            {{- end }}
            {{- else if kindIs "float64" $value }}
            - {{ printf "%s=%s" $flag (toJson $value) | quote }}
            {{- else }}
            - {{ printf "%s=%s" $flag (join "," $value) | quote }}
            {{- end }}
            {{- end }}
          env: &environment
            - {name: ROLE, value: {{ .role }}}
            - {name: FIRST_ID, value: {{ add (mul (atoi .number) 1000) (ternary 1 101 $isHost) | quote }}}
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: HOST_IP, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
            - {name: MILLICORES, valueFrom: {resourceFieldRef: {containerName: ironfield, resource: requests.cpu, divisor: 1m}}}
            - {name: CLIENT_ADDRESS, value: {{ quote $values.clientAddress }}}
            - {name: IRONFIELD_URL, value: "https://$(HOST_IP):7000"}
            - {name: IRONFIELD_KEYS, value: /etc/ironfield/keys}
          {{- with $values.environmentSecret }}
          envFrom:
            - secretRef: {name: {{ quote . }}}
          {{- end }}
          ports:
            - {name: api, containerPort: 7000}
            {{- if $isHost }}
            - {name: peer, containerPort: 7001}
            {{- end }}
            {{- if $takesClients }}
            - {name: tls, containerPort: 7002}
            - {name: udp, containerPort: 7002, protocol: UDP}
            - {name: websocket, containerPort: 7003}
            {{- end }}
          # There is no liveness probe: killing a slow host could cost its groups their majority.
          readinessProbe:
            httpGet: {path: /readyz, port: 7000, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          lifecycle:
            preStop:
              exec:
                command: {{ include "ironfield.script" (dict "root" .root "name" "stop") }}
          resources: {{ toJson $own.resources }}
          securityContext: {{ $confined }}
          volumeMounts:
            - {name: keys, mountPath: /etc/ironfield/keys, readOnly: true}
            - {name: data, mountPath: /var/lib/ironfield}
            - {name: scratch, mountPath: /scratch}
            {{- if $isHost }}
            - {name: marker, mountPath: /dev/shm}
            {{- end }}
      initContainers:
        - name: prepare
          image: {{ $image }}
          command: {{ include "ironfield.script" (dict "root" .root "name" "prepare") }}
          env: *environment
          securityContext: {{ $confined }}
          volumeMounts:
            - {name: scratch, mountPath: /scratch}
      volumes:
        - {name: keys, secret: {secretName: {{ quote $values.keysSecret }}, defaultMode: 0440}}
        - {name: scratch, emptyDir: {}}
        {{- if $isHost }}
        # The restart marker must be in memory, and outlive the pod but not a reboot.
        - {name: marker, hostPath: {path: /dev/shm, type: Directory}}
        {{- end }}
        {{- if or (not $isHost) $own.ephemeral }}
        - {name: data, emptyDir: {}}
        {{- end }}
  {{- if and $isHost (not $own.ephemeral) }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $own.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote $own.storage }}}
  {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ $labels }}
{{- if and (not $isHost) .cell.gatewaysMax }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: StatefulSet, name: {{ $name }}}
  minReplicas: {{ .cell.gateways | default 1 }}
  maxReplicas: {{ .cell.gatewaysMax }}
  metrics:
    - type: Resource
      resource:
        name: cpu
        target: {type: Utilization, averageUtilization: {{ $own.targetCpuPercent }}}
  behavior:
    scaleDown:
      policies: [{type: Pods, value: 1, periodSeconds: 60}]
{{- end }}
{{- end }}
