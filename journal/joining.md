# How a node joins, and which cluster it is of

## The problem

At `3f89889` a node's ID is its position in the cluster file. So adding a machine meant copying a file to every node, and retiring one meant copying it again. Each copy renewed every session,
every node looked up every other's name twice a minute, and the operator's commands needed the newest file too. Nothing named a *cluster*, so two that were made from one file under one key could mix ([C6](bugs/C6-two-clusters-one-founding.md)).

## The design

| Part | Code | What it gains by itself |
| --- | --- | --- |
| The *register* lists the nodes. Revision r is the catalog's key `nodes:r`, written once by `SET NX GET`. | `cluster/{register,petition}.go`, `core/register.go` | IDs that never clash. |
| Nodes pass revisions to each other, and keep them on disk. | `core/register.go`, `storage/description.go` | A restart needs no seed and no leader of the catalog. |
| A new node asks a seed over HTTP, and both sign with the cluster key. | `admin/join`, `admin/nodes.go` | One command, and no file. |
| The cluster's ID is the catalog's birth. | `core/clusterid.go`, `link/identity.go` | A node with no data of a group refuses a stray too. |
| Recorded names renew no session. | `link.Mesh.SetIdentity` | A join costs no handshake between other nodes. It cost two for each session. |
| A name is looked up only while packets go to it. | `node/network.go` | A node looks up its few peers, and not all N. |
| `doctor`'s three looks overlap. | `api.Client.SurveyRepeatedly` | Dead machines cost one time limit of 1.5 s, and not three. |

### The catalog only arbitrates

| Option | Verdict |
| --- | --- |
| An entry type whose apply assigns the ID | A second state machine, with its own snapshots and digests. |
| One key with the whole list, changed by `MCAS` | Each join would log the list twice: about 160 kB at 600 nodes. |
| A list of requests that every reader folds | The rules for refusing become a stored format that can never change. |
| Every node reads the catalog now and then | It needs a leader, and after a power cut that leader may need the node that is behind. |
| One key for each revision, written once | **Chosen.** The write is also the only read: a loser is handed the winner's decision, and tries the next key. |

Nobody polls the catalog. If a seed dies between the commit and the announcement, nobody knows of the revision, so nobody depends on it. The next writer finds it and announces it.
A cluster that never changes its nodes has an empty register, and sends nothing for it.

### Cluster files keep working

After a join, the next position in the file is taken. So a node that only the file lists has a *provisional* ID, after those of the register. It has itself recorded when it starts, and every revision
also records the provisional nodes that its writer knows. So a provisional ID moves only if a join is decided by a seed that lacks the new file. The node whose ID moves starts again by itself. If it has been given data under the old ID, it refuses, and must be emptied.

- **Wrong guess: handshakes can go on comparing all names.** A node that is down during a join, and returns with a longer file, gives the joined node's ID to another name. It would be refused, and so never learn better. Provisional names are therefore compared only between nodes whose registers are equally long.
- **Wrong guess: the register can own the addresses.** If every machine is renumbered at once, the catalog can have no leader until the nodes find each other. So a node's own file wins, except for addresses that their node has left by joining elsewhere. `holdfast nodes` prints a file to start from.
- IDs from a range of their own for joined nodes would have needed none of this. But every table that is indexed by ID would be sparse, and the census counts on dense IDs.

### Why HTTP, and why names are not reused

A handshake binds both ends' names and IDs, which a new node lacks, and the description of 600 nodes does not fit a packet. Operators already know the HTTP port, so one seed serves both uses.
A petition names the cluster and the last join of its name, so one that is replayed changes nothing. Statuses, steps and metrics go by name, so a forgotten name stays taken. A machine that is to keep a name takes the node's place, and the node is not forgotten.

A second machine with the name of a running node is refused if the first answers over HTTP. If it does not answer, the second takes its place, and the first stops when it learns of that.
Safety does not rest on either: the second is an empty replica, and holders already deal with two processes of one node.

### Where an empty node gets the cluster's ID

| Option | Verdict |
| --- | --- |
| From the first peer that has one | A stray captures it, now for good. A spare left over from an earlier cluster could split a new one at its birth. |
| From the leader of its own group | In cells of five, most leaders share no group with the catalog. |
| From its own replica of the catalog, or from a voter of the catalog that has a leader, and after a second from any peer | It was chosen first. A lone stray could still capture a node whose own cluster was silent. |
| Only on evidence that a minority cannot give | **Chosen.** [which-cluster.md](which-cluster.md) has the rule. |

## Figures

On loopback, with five nodes and 120 groups, a node took its first write 0.14 s after the command that joined it (one run).

With 600 mock nodes and 2,000 groups, of which 12 nodes never answer, on two cores that also ran the mocks: `status` took 1.63 s, the dashboard 1.70 s and `doctor` 1.85 s, each from a seed alone.
The floor is the 1.5 s that a node is given to answer. `doctor`'s looks are now 0.7 s apart and not 1 s, so it reports a fault that lasts 0.7 s.

## What is left

- A node that moves needs the catalog to have a leader. If the catalog needs that very node, give all the nodes a cluster file with its new address.
- A node with no file takes its settings from the file that was last edited *under a running node*. An edit made while every node with a file is off does not reach it.
- An emptied node whose cluster file names no node that still runs needs `--seed`, since it knows none of the names that call it ([U10](bugs/U10-wiped-founder-needs-a-seed.md)). The simulator found that, with clusters of one founder.
- `retired = true` in a file does not reach nodes that have none. `holdfast forget` does.
- No file need list the joined nodes. So if *all* the founders were replaced and are then given to `init` by mistake, they found a second, empty cluster, unless [a joined node calls them](bugs/C1b-former-founders-given-to-init.md). It has another ID, and the first is unharmed, but it serves the clients that reach it.
- The seed announces each revision to all N nodes, as a leader does a change of members.
- The catalog keeps every revision, about 200 bytes each after the first.
