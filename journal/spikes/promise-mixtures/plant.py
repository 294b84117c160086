#!/usr/bin/env python3
"""Builds Holdfast with one defect each, for HOLDFAST_BINARY. From the project's root: plant.py DIR [NAME...]"""
import json
import os
import subprocess
import sys

DEFECTS = {
    "ids-stay-behind": ("kv/keyspace/export.go", "SpaceMember, SpaceClientID, ", "SpaceMember, "),
    "deletions-stay-behind": ("kv/keyspace/export.go", "e.add(editDelete, key, nil)", ""),
    "failed-script-writes": ("kv/scripts.go", "if undo(); err ==", "if _ = undo; err =="),
    "both-groups-publish": ("kv/board.go", "if serves || !req.IsPost() {", "if true {"),
    "messages-reversed": ("kv/board.go", "b.post(Topic(args[0])", "defer b.post(Topic(args[0])"),
    "refused-but-published": ("kv/board.go", 'return resp.AppendSimple(nil, "OK"), spent',
                              'if b.count%50 == 0 { return resp.AppendError(nil, "TRYAGAIN planted"), spent }\n'
                              'return resp.AppendSimple(nil, "OK"), spent'),
    "follower-asks-nobody": ("core/followerreads.go", "case !g.Guard.Upheld(r.Reign, r.Leader, r.mark):", "case false:"),
    "follower-skips-writes": ("core/followerreads.go", "read.index > g.Released()", "false"),
    "move-refuses": ("core/rerouting.go", "\tr.startAgain()\n\tr.askAgainAt = now + min(",
                     "\tif r.bySlot { o.fail(r, ReplyBusy, Refused); return }\n\tr.startAgain()\n\tr.askAgainAt = now + min("),
    "leader-asks-nobody": ("core/reads.go", "Confirmed(q.unconfirmed[confirmed].mark)", "Confirmed(0)"),
    "no-sync": ("storage/segment.go", "return s.file.SyncData()", "return nil"),
    "records-stay-behind": ("kv/keyspace/export.go", "SpaceInternalID, SpaceRecord, ", "SpaceInternalID, "),
    "restore-drops-keys": ("kv/regroup.go", "} else if s.err == nil {", "} else if s.err == nil && len(value) < 3000 {"),
    "filters-outlive-data": ("storage/group.go", "\tg.rows.Close()\n\tg.filters.Store(new(groupFilters))\n", "\tg.rows.Close()\n"),
    "filters-before-flush": ("storage/absent.go", "s.use(s.flush)", "error(nil)"),
    "full-line-asks-nobody": ("core/followerreads.go", "case !g.Guard.Upheld(", "case !g.following.load.lineIsFull && !g.Guard.Upheld("),
    "full-line-skips-writes": ("core/followerreads.go", "read.index > g.Released()", "read.index > g.Released() && !g.following.load.lineIsFull"),
    # This is no defect. The copy of the filters is renewed 64 times as often.
    "eager-renewal": ("storage/keyset.go", "defaultSetKeys = 256 << 10", "defaultSetKeys = 4 << 10"),
}

out = os.path.abspath(sys.argv[1])
for name in sys.argv[2:] or DEFECTS:
    file, old, new = DEFECTS[name]
    source, program = os.path.abspath("internal/" + file), f"{out}/{name}"
    text = open(source).read()
    assert text.count(old) == 1, f"{name} no longer fits {file}"
    with open(program + ".txt", "w") as edited:
        edited.write(text.replace(old, new))
    with open(program + ".json", "w") as overlay:
        json.dump({"Replace": {source: program + ".txt"}}, overlay)
    subprocess.run(["go", "build", "-overlay", program + ".json", "-o", program, "./cmd/holdfast"], check=True)
