# The image that deploy/package or deploy/image has built, in your registry.
image: ""
imagePullSecrets: []

# `ferry kubernetes values` prints these three.
files: ""
digest: ""
processes: []

# There is a Service for each host in the processes' addresses. Other members must reach those of the nodes.
service:
  type: LoadBalancer
  annotations: {}

# If your nodes have inner addresses, this is for their hosts, and for those of your gateways and consensus addresses.
innerService:
  type: ClusterIP
  annotations: {}

# Every pod dials out through this proxy. One with a password goes in a Secret instead, under the key `url`.
proxy:
  url: ""
  secretName: ""
  # What else is dialled directly, such as a bucket in the cluster. The pods' own hosts need not be listed.
  except: []

# No two nodes are put in one domain of this kind, if the cluster has enough. They never share a machine.
spreadOver: topology.kubernetes.io/zone

# With an image from deploy/signer-image, each node has ferry-signer beside it. The Secret has the PIN, under the key `pin`.
signer:
  image: ""
  module: ""
  token: ""
  pinSecret: ""
  env: []
  volumeMounts: []
  resources: { requests: { cpu: 100m, memory: 64Mi } }

# Each role takes the same settings. `args`, `volumes` and `volumeMounts` follow the chart's own.
# `state` is a volume for all but a node's data.
ledger:
  # The bucket's credentials go in `env` or `envFrom`, or come with the service account.
  env: []
  envFrom: []
  serviceAccountName: ""
  args: []
  volumes: []
  volumeMounts: []
  resources: { requests: { cpu: 1, memory: 2Gi } }
  nodeSelector: {}
  tolerations: []
  state: { size: 1Gi, storageClassName: "" }
  data: { size: 100Gi, storageClassName: "" }
gateway:
  env: []
  envFrom: []
  serviceAccountName: ""
  args: []
  volumes: []
  volumeMounts: []
  resources: { requests: { cpu: 500m, memory: 1Gi } }
  nodeSelector: {}
  tolerations: []
  state: { size: 1Gi, storageClassName: "" }
relay:
  env: []
  envFrom: []
  serviceAccountName: ""
  args: []
  volumes: []
  volumeMounts: []
  resources: { requests: { cpu: 250m, memory: 256Mi } }
  nodeSelector: {}
  tolerations: []
  state: { size: 1Gi, storageClassName: "" }
