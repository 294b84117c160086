# Recovering a troubled consumer group

## The problem

A model that replayed other systems' incidents found that the commands which recover a group failed just when they were needed, and at every retry
([I608](bugs/I608-a-troubled-group-cannot-be-recovered.md)). Each passed the limit on work or on a reply.

## Options

| Option | Verdict |
| --- | --- |
| Raise the limit | Rejected. It is what keeps one command from stalling a group, and a larger backlog would pass it too. |
| Always end a page at a fixed budget | Chosen for `XAUTOCLAIM`. Its cursor says that there is more, and Redis too may return fewer than `COUNT`. |
| Try the whole, and give a page only in place of a refusal | Chosen for `XREAD`, `XREADGROUP`, `XPENDING` and `XCLAIM`, as level 5 did for reads with no count. Whatever was answered before is answered the same. A script or transaction still gets the refusal, since it would act on a part. |
| Give an empty page when `XPENDING ... IDLE` has run out of work | Rejected. That says "nothing is idle", which may be false. |
| Cut `XINFO CONSUMERS` short | Rejected likewise. |
| Give `XINFO CONSUMERS` an option for pages | Rejected. A subcommand's arity is checked where the level is not known, and a script must fail alike on both releases until `finalize`. A new command, `XCONSUMERS`, is gated as every other is. |
| Shorten `XRANGE ... COUNT` too | Not done. Loops over it commonly take a short page for the last, and a smaller count always works. The import had that very loop over `XPENDING`, and now reads on until a page is empty. |

Where nothing can be cut, the scans became cheaper. They walk rows in order, where they had searched the tree several times for each.

| On one node | Refused before, from | Now answered at | Now refused at |
| --- | --- | --- | --- |
| `XPENDING ... IDLE`, with nothing idle | about 27,000 entries | 200,000 | 250,000 |
| `XINFO CONSUMERS` and the summary, with nothing pending | about 20,000 consumers | 80,000 | 100,000 |
| The same, with an entry pending for each | not measured | 40,000 | 60,000 |

## A wrong guess

A page of claims first estimated its reply from the entries' bytes. Entries of thousands of empty fields cost ten times that, and were still refused.
It now lists each entry as it claims it, and estimates only the next.

## Cost

`XAUTOCLAIM ... COUNT 1000` used to claim 1,000 small entries in one call, and now takes two: a page held 585. Its budget is a quarter of the limit, since the pages that it has changed are written afterwards.
