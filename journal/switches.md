# Switches that are off by default

Each has a comment beside it that says what it gains, why it is off and when to turn it on. `--lease-reads` trades safety for speed. Its gain has been measured, as have those of `redirect` and `yield_when_slow`.

| Switch | Why it is off | Entry |
| --- | --- | --- |
| `serve --lease-reads` | A leader whose clock stopped answered 10 reads of 10 with an old value. | [lease-reads](lease-reads.md), [Q1](bugs/Q1-paused-leader-stale-read.md) |
| `serve --tls-cert`, and `--tls` of the operator's commands | It needs a certificate, which only the operator can supply. | [secrets](secrets.md), [K64](bugs/K64-connections-outgrow-memory.md) |
| `serve --allow-no-password` | Anyone who reaches the port could read and change everything. | this one |
| `serve --allow-flushall` | One mistaken command would empty every group, on every replica. | this one |
| `vouch --accept-loss`, `vouch --current-file` | They end a wait that protects acknowledged writes. | [C2](bugs/C2-known-old-disks-elect.md), [C5](bugs/C5-old-cluster-files.md) |
| `redirect` and `yield_when_slow` in the cluster file | Plain clients take `MOVED` for an error, and promise 5 keeps a slow leader. | [sick-nodes](sick-nodes.md) |
| `vouch --yes`, `rebalance --apply`, and `--accept-loss` of `mend-slots` and `restore-groups` | The operator should first read what would happen. | [vouching](vouching.md), [rebalancing](rebalancing.md), [restoring-one-group](restoring-one-group.md) |
| `mend-slots --no-restore` | The slots of the unfinished restore stay empty. | this one |
| `upgrade --same-level` | A program of a lower level cannot start after `finalize`. | [U2](bugs/U2-advice-after-finalize.md) |
| `import --new-source` | It deletes the copies of keys that the source lacks, which may be the only ones left. Its field still needs its comment. | [U22](bugs/U22-import-mirrors-an-emptied-source.md) |
| `drain --force` | It leaves groups short of voters. | [regrown-groups](regrown-groups.md) |
| `key --without`, `finalize --without` | The nodes that are left out cannot return as they are. | [secrets](secrets.md), [upgrades](upgrades.md) |
| The lab's `--direct`, `--client-proxy`, `--faulty` and `--no-relay` | Each changes what the lab can stage, or what it measures. | [lab](lab.md), [relay](relay.md) |

Some flags are not switches in this sense, and have no such comment. They choose a form of output (`--json`, `--groups`, `--lines`), a direction (`upgrade --back`), or what a test or a benchmark stages.
`added` and `retired` in the cluster file state facts about a node. `--quorum-reads` names the default.
