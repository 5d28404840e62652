# A member on Kubernetes

A model tried 56d5d291 as a bank's operator would. No image or chart shipped, a node could not start twice on a volume with `fsGroup`, and a reschedule of three pods waited for every other member. The fence has since ended that wait.

## Keys and upgrades

A pod should have only its own keys, and an upgrade should take one validator at a time. No one object gives both.

| Option | Judgement |
|---|---|
| One StatefulSet for all nodes | It rolls in turn, but its pods share a template, and so mount every node's Secret. |
| The same with `subPathExpr` | Each container sees only its own keys, but each machine still holds them all. A mount of a subpath also never sees a new validator key. |
| A StatefulSet for each node | Chosen. They would all roll at once, so they are `OnDelete`, and a script takes them in turn. |
| A hook of Helm's in place of the script | The cluster would need an account that may delete validators, and an image with a client. |

## The network file

A process writes records beside its network file, so that cannot be a ConfigMap's mount. A first container copies it to the pod's volume, with the admin's records and anchors where the volume has none.
Without those, a node that was added after the founding would not know itself, and a new pod would trust nothing once the ledger is 14 days old.

The chart could read the network file itself, with `fromToml`. But that file lists only the founding processes, so `ferry kubernetes values` describes them instead. The keys go by another command, since Helm keeps all values in one Secret.

## The image

`umoci` builds it in a few lines of shell, with no container engine. `go-containerregistry` would have needed a program and a module of its own.
