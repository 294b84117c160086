package promises

import (
	"math/rand/v2"
	"strings"
	"time"
)

// regroup has a node join by a seed, founds a group on it, gives that group slots and removes another.
// It takes a backup while the last slots move. Nodes crash during every step.
func regroup(c *cluster, random *rand.Rand) {
	c.change("groups change", func(w *world) { w.SlotsMove, w.Voters = true, nil })
	c.setLinks("slow, so that the steps meet the faults", linksBy(func(int, int) link {
		return link{Delay: 15 * millisecond, Jitter: 30 * millisecond, Loss: 0.05}
	}))
	c.size.Add(1)
	c.start(c.nodes)
	amidCrashes(c, random, command{"add-groups", "--total", "4", "--on", "n1,n2,n3,n4,n5"})
	amidCrashes(c, random, command{"move-slots", "0-8191", "--to", "3"})
	began := c.now()
	backup := make(chan error, 1)
	go func() { backup <- c.run("backup", "--out", c.path("backup")) }()
	amidCrashes(c, random, command{"remove-group", "2"})
	c.must(<-backup)
	c.afterwards = func() { c.readBackup(began) }
}

// amidCrashes runs an operator's command while two nodes crash in turn. As in operate, it may have to be run twice.
func amidCrashes(c *cluster, random *rand.Rand, arguments command) {
	c.runThrough(func() {
		for range 2 {
			hold(0.2 + random.Float64())
			victim := choose(random, c.everyNode()...)
			c.kill(victim)
			hold(0.5)
			c.start(victim)
		}
	}, arguments...)
}

// A restoration is what the ledgers hold in a cluster that was restored from a backup.
type restoration struct {
	BackupBegan time.Duration
	Ledgers     map[string]string
}

// readBackup restores the backup into another number of groups.
func (c *cluster) readBackup(began time.Duration) {
	restored := newCluster(c.t, layout{nodes: 5, groups: 2})
	restored.found("restore", "--from", c.path("backup"))
	c.record.Restored = restoration{began, map[string]string{}}
	for key := range c.record.byKey(ledger) {
		restored.await("a read of "+key, func() bool {
			a := restored.attempt(0, []command{{"GETRANGE", key, "0", "-1"}})[0]
			c.record.Restored.Ledgers[key] = a.Reply
			return a.answered()
		})
	}
}

// checkRestored wants each restored ledger to be a value that the ledger once had, with no transaction
// torn, and with every write that was acknowledged before the backup began.
func checkRestored(r *record, v *verdict) {
	for _, o := range r.Operations {
		value, restored := r.Restored.Ledgers[o.Key]
		switch result := o.outcome(); {
		case !restored:
		case o.Final:
			v.require("backup-is-whole", strings.HasPrefix(result.reply, value) && len(value)%tokenSize == 0, "%s was restored as %q: %v", o.Key, value, o)
		case o.Write && result.end < r.Restored.BackupBegan:
			v.require("backup-is-whole", strings.Contains(value, o.Token), "the backup began at %v, and lacks %v", r.Restored.BackupBegan, o)
		}
	}
}
