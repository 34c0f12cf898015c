# The image that deploy/Dockerfile builds.
image: ironfield:0.1.0
imagePullSecrets: []

# The Secret with the files of the keys folder, without authority.key.
keysSecret: ironfield-keys
# A Secret with environment variables, such as AWS_ACCESS_KEY_ID and IRONFIELD_ETCD_PASSWORD.
environmentSecret: ""
# For a cloud's workload identity.
serviceAccountAnnotations: {}

# The name by which players reach a pod, such as "$(NODE_NAME).play.example.com".
# By default it is the machine's external address, or its internal one if it has none.
clientAddress: ""

# Whether players reach only gateways, so that no pass names a machine that holds replicas. Turn it on for the internet.
# It is off only because each cell then needs two gateways or more, which are machines of their own (journal/kubernetes.md).
privateHosts: false

# Each cell, under its number. With `gatewaysMax`, the gateways scale by their processor time, from `gateways` up.
# A cell may have an `image`, `settings` and a `nodeSelector` of its own, and a null there takes a setting away. Without `hosts`
# it begins with three, and then keeps the number that you scale it to. With no cell listed there is cell 0.
#   "0": {hosts: 6, gateways: 3}
cells: {}

# Any settings that `ironfield gateway --help` lists, for every node. Several cells need `etcd: ["https://…"]`.
settings: {}

# How long a pod may wait until its cell can do without it. It is then stopped anyway.
terminationGracePeriodSeconds: 3600
# How long a rollout waits after each pod is ready, so that its clients can return to it.
minReadySeconds: 10

host:
  # Any settings that `ironfield host --help` lists, such as `archive: s3://bucket/prefix`.
  # Without that one, the chart runs `ironfield store`.
  settings: {}
  # Whether a host's data lasts only as long as its pod. A pod whose machine has died can then move, which one with a local
  # volume cannot. It is off because deleting most of a cell's pods at once would then lose their live matches.
  # Turn it on where dead machines do not come back (journal/kubernetes.md).
  ephemeral: false
  storage: 100Gi
  storageClassName: ""
  resources:
    requests: {cpu: 4, memory: 8Gi}
  nodeSelector: {}
  tolerations: []

# The store of the cells that have no `archive` setting. Its volume has the only copy of their replays and results.
store:
  # Turn this on if the hosts, which use their machines' network, cannot reach that of pods.
  # It is off because the store then takes a port of its machine (journal/kubernetes.md).
  hostNetwork: false
  storage: 100Gi
  storageClassName: ""
  resources:
    requests: {cpu: 1, memory: 1Gi}
  nodeSelector: {}
  tolerations: []

gateway:
  settings: {}
  # A gateway must keep time to spare for the clients of one that fails.
  targetCpuPercent: 50
  resources:
    requests: {cpu: 2, memory: 2Gi}
  nodeSelector: {}
  tolerations: []
