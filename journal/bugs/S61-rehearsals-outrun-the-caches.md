# S61. A follower fetches its whole backlog's keys, and loses them before it applies it

**State:** fixed.

**How it showed.** A follower with 128 MiB of memory and disk reads of 1 ms was away for 15 s, under 2,000 writes a second to cold and new keys. It was either level within 2 s of its return, or not within 14 s.

**Cause.** Nothing bounded how far [rehearsals](../cold-reads.md) ran ahead of the state machine. They usually lead by about 400 entries, but sometimes they ran on, probably during a pause of the machine.
Once they led by more than the caches hold, the machine read each key again by itself, and so fell further behind them. In six traced runs that failed, the lead jumped to over 8,000 entries
and stayed there, and the machine then made 500 to 750 slow reads a second. No answer was wrong, but the group was short of a useful replica until the writes slackened.

**Fix.** Rehearsals lead by at most 1,024 keys, and one entry. A write counts for each key that it names, so a backlog of wide deletions is bounded too. The bound counts no bytes, and not the fields of a hash.

**Figures.** `bench/cold.sh LAB 1 away` ran on six cores, with one program whose bound was switched on and off alternately. Every history was linearizable.

| Writes a second | Without the bound | With it |
| --- | --- | --- |
| 2,000 | Level in 1.7 and 3.0 s; **not within 14 s in four runs of six** | Level in 2.2 to 2.9 s in all six |
| 4,000 | Not within 14 s in three runs. Two had lost their fetches, and were falling behind | Level in 12.0 s in one run; **not within 14 s in two** |

At 4,000 the bounded follower never lost its fetches, and its backlog fell steadily. Its rehearsals were the limit.

**Test.** `go test ./internal/node -run 'TestRehearsalsStayClose|TestAWriteOfManyKeysCounts'`. The first was seen to fail without the fix.
