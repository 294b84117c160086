package admin

import (
	"bytes"
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/common/expfmt"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/gateway"
	"github.com/tarrow/holdfast/internal/link"
)

// metrics serves text that is made once for each sample. So a flood of scrapes
// costs little, and a slow reader holds nothing that another scrape needs.
func (h *handler) metrics(w http.ResponseWriter, _ *http.Request) {
	text, err := h.sample().metrics()
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", string(expfmt.NewFormat(expfmt.TypeTextPlain)))
	w.Write(text)
}

func (h *handler) renderMetrics(status *api.Status) ([]byte, error) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{h, status}, h.goMetrics, collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	families, err := registry.Gather()
	if err != nil {
		return nil, err
	}
	var text bytes.Buffer
	for _, family := range families {
		if _, err := expfmt.MetricFamilyToText(&text, family); err != nil {
			return nil, err
		}
	}
	return text.Bytes(), nil
}

// collector derives every metric from the node's status at the time of a
// scrape. No label names a key: each takes a few fixed values, or one for
// each group that this node serves, or each peer that shares a group with it.
type collector struct {
	*handler
	status *api.Status
}

// Describe sends nothing, which lets Collect define each metric where it reads it.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	status, topology := c.status, c.Node.Topology()
	s := scrape{out: out}
	s.with("name", status.Node).with("zone", status.Zone).with("version", status.Version).gauge("node_info", "Always 1; the labels describe the node.", 1)
	s.replicas(status, topology.Cluster.Replicas)
	s.healing(status)
	s.clients(status)
	s.load(status.Load)
	s.secrets(status.Secrets)
	s.disk(status)
	s.history(status.HistoryAge)
	s.counter("log_lines_dropped_total", "Lines of the node's log that standard error was too slow for.", status.DroppedLogLines)
	s.gauge("address_troubles", "Names that the node cannot resolve, and addresses that it cannot listen on or send to.", float64(len(status.Troubles)))
	s.gauge("sick", "1 if the node works far worse than the nodes around it, or lately did.", oneIf(status.Sickness.Kind != ""))
	backlogs := status.Backlogs()
	for _, peer := range status.Peers {
		of := s.with("peer", peer.Node)
		of.backlog(backlogs[peer.Node])
		of.gauge("peer_up", "1 if this node and the peer hear each other, by any path.", oneIf(peer.TwoWay))
		of.gauge("peer_clock_offset_seconds", "How far the peer's wall clock is ahead of this node's.", peer.ClockOffset.Seconds())
	}
	for _, l := range status.Links {
		s.link(topology.Nodes, status.Zone, l)
	}
}

func (s scrape) replicas(status *api.Status, fullSize int) {
	roles := map[string]float64{"leader": 0, "follower": 0, "candidate": 0, "learner": 0, "recovering": 0}
	var leaderless, bare, short, lost, disputed, unchecked, unapplied, loans, oldestLoan float64
	var lag uint64
	for _, g := range status.Groups {
		roles[g.Role]++
		leaderless += oneIf(g.Leader == "")
		lost += oneIf(g.DataLost)
		disputed += oneIf(g.Dispute != nil)
		loans, oldestLoan = loans+float64(g.Loans.Loans+g.Loans.Outcomes), max(oldestLoan, g.Loans.Oldest.Seconds())
		unchecked += float64(len(g.Unchecked))
		bare += oneIf(api.HasBareMajority(g))
		short += oneIf(g.Role == "leader" && len(g.Voters) < fullSize)
		unapplied += max(0, float64(g.Commit)-float64(g.Applied))
		for _, follower := range g.Followers {
			lag = max(lag, follower.Lag)
		}
	}
	if catalog := status.Catalog; catalog != nil {
		lost += oneIf(catalog.DataLost)
		disputed += oneIf(catalog.Dispute != nil)
	}
	for role, count := range roles {
		s.with("role", role).gauge("replicas", "Replicas on this node.", count)
	}
	s.gauge("replicas_without_leader", "Replicas on this node that know no leader.", leaderless)
	s.gauge("replicas_without_data", "Replicas on this node that have lost their data and wait for a copy.", lost)
	s.gauge("replicas_in_dispute", "Replicas on this node whose group holds different copies of its data.", disputed)
	s.gauge("members_unchecked", "Members of this node's groups that take entries and send no state hash.", unchecked)
	s.gauge("groups_at_bare_majority", "Groups led by this node that cannot lose another voter.", bare)
	s.gauge("groups_short_of_voters", "Groups led by this node that have fewer voters than the cluster file's replicas.", short)
	s.gauge("loans", "Parts of unfinished commands across slots that this node's replicas hold.", loans)
	s.gauge("oldest_loan_seconds", "How long any of this node's replicas has had a key lent to such a command.", oldestLoan)
	s.gauge("replicas_kept", "Replicas that their groups have removed, and whose data is kept until those are whole.", float64(len(status.Kept)))
	s.gauge("follower_lag_entries", "The most committed entries that any follower of this node lacks.", float64(lag))
	s.gauge("unapplied_entries", "Committed entries that this node has yet to apply.", unapplied)
	s.gauge("log_memory_bytes", "The log that this node holds in memory.", float64(status.LogMemory.Bytes))
	s.gauge("log_memory_unapplied_bytes", "The part of the log in memory that has yet to be applied.", float64(status.LogMemory.Unapplied))
	s.counter("elections_total", "Elections that this node has won.", status.Counters.Elections)
}

func (s scrape) backlog(b api.Backlog) {
	s.gauge("peer_groups_behind", "Groups led by this node in which the peer is behind.", float64(b.Groups))
	s.gauge("peer_snapshots", "Groups led by this node that are sending the peer a snapshot.", float64(b.Snapshots))
	s.gauge("peer_backlog_bytes", "The log that the peer lacks, of the groups led by this node in which it is behind.", float64(b.Bytes))
	s.gauge("peer_catch_up_seconds", "How long the peer should take to get that log; 0 unless it is behind and gaining.", b.DoneIn.Seconds())
}

func (s scrape) clients(status *api.Status) {
	clients, counters := status.Clients, status.Counters
	s.gauge("client_connections", "Open client connections.", float64(clients.Connections))
	s.counter("client_connections_rejected_total", "Connections refused for being too many.", clients.Rejected)
	s.counter("client_connections_delayed_total", "Connections kept waiting, for up to 0.7 s, while other clients gave up on late requests.", clients.Delayed)
	s.counter("client_connections_evicted_total", "Connections closed for stalling, or to make room.", clients.Evicted)
	s.gauge("held_back_commands_per_second", "Commands that have lately waited for their user's fair share.", clients.Recent.HeldBack)
	for word, count := range clients.Replies {
		s.with("result", word).counter("replies_total", "Replies to clients, by an error's first word, or OK.", count)
	}
	s.with("kind", "read").latencies(clients.Reads)
	s.with("kind", "write").latencies(clients.Writes)
	s.counter("requests_forwarded_total", "Requests passed to another node.", counters.Forwarded)
	s.counter("requests_resent_total", "Requests passed on again, as after an election.", counters.Resent)
	s.counter("requests_joined_total", "Duplicates that joined a request in flight.", counters.Joined)
	s.counter("requests_shed_total", "Requests refused because of overload.", counters.Shed)
	s.counter("requests_costly_total", "Requests that had to wait for a permit because they were much work.", counters.Costly)
	s.counter("reads_cold_total", "Reads that were parked while their data was fetched.", counters.ColdReads)
	const readsHelp = "Reads served as leader, by what proved them fresh."
	s.with("proof", "lease").counter("reads_total", readsHelp, counters.LeaseReads)
	s.with("proof", "quorum").counter("reads_total", readsHelp, counters.QuorumReads)
	s.counter("follower_reads_total", "Reads that this node ran as a follower.", counters.FollowerReads)
	s.counter("follower_reads_passed_on_total", "Reads that it took as a follower, and then left to the leader.", counters.ReadsPassedOn)
}

func (s scrape) secrets(secrets api.Secrets) {
	for port, count := range secrets.WrongPasswords {
		s.with("port", string(port)).counter("wrong_passwords_total", "Wrong passwords given.", count)
	}
	s.gauge("secret_files_ignored", "Files whose last edit was refused: the cluster file, and those of keys, passwords and certificates.", float64(len(secrets.Ignored)))
	if expiry := secrets.CertificateExpires; !expiry.IsZero() {
		s.gauge("tls_certificate_expiry_timestamp_seconds", "When the certificate in use expires.", float64(expiry.Unix()))
	}
}

func (s scrape) disk(status *api.Status) {
	disk := status.Disk
	s.gauge("disk_level", "The level of the data directory; programs that do not know it cannot start there.", float64(disk.Level))
	s.gauge("disk_full", "1 while free space is under the reserve.", oneIf(disk.Full))
	s.gauge("disk_no_entries", "1 while the disk is so full that the node takes no entries from its leaders.", oneIf(disk.NoEntries))
	s.gauge("disk_stall_seconds", "The age of the oldest write that is not yet synced.", disk.Stall.Seconds())
	s.gauge("disk_free_bytes", "Free space on the data directory's volume.", float64(disk.FreeBytes))
	s.gauge("disk_log_bytes", "The size of the log.", float64(disk.LogBytes))
	s.gauge("disk_archive_bytes", "The log that is kept for members that lack it.", float64(disk.ArchiveBytes))
	s.gauge("disk_data_bytes", "The size of the data.", float64(disk.DataBytes))
	s.gauge("disk_compaction_debt_bytes", "Data that has yet to be compacted.", float64(disk.CompactionDebt))
	s.gauge("disk_cache_bytes", "Memory that holds blocks and write buffers of the data.", float64(disk.CacheBytes))
	s.gauge("row_bytes", "Memory that holds keys and values, ready for use.", float64(disk.RowBytes))
	s.counter("disk_damage_found_total", "Times that a replica's data has failed a check.", disk.DamageFound)
	s.counter("chores_rested_seconds_total", "Time that background work has given way to requests.", uint64(disk.ChoresRested.Seconds()))
	s.counter("disk_scrubbed_bytes_total", "Bytes read in search of damage.", disk.ScrubbedBytes)
	s.gauge("disk_scrub_finished_timestamp_seconds", "When the scrub last finished with all the data; 0 until it has.", float64(disk.ScrubbedAt))
	s.counter("disk_synced_bytes_total", "Bytes synced to the log.", disk.SyncedBytes)
	syncs := s.describe("disk_sync_duration_seconds", "Time spent syncing the log.")
	s.out <- prometheus.MustNewConstSummary(syncs, disk.Syncs, disk.SyncTime.Seconds(), nil, s.values...)
}

// link reports only the direction away from this node. The peer reports the other.
func (s scrape) link(nodes cluster.Nodes, zone string, l link.Status) {
	peer, _ := nodes.Node(l.Peer) // a peer that the file lacks is in no zone
	s = s.with("peer", nodes.Name(l.Peer)).with("from_zone", zone).with("to_zone", peer.Zone)
	s.gauge("link_loss_ratio", "The share of packets lost on the direct link to the peer; 1 if it is cut.", l.Out.Loss)
	s.gauge("link_delay_seconds", "The one-way delay of the direct link to the peer.", l.Out.Delay.Seconds())
	s.gauge("link_full", "1 if the direct link to the peer has lately had no room for what was sent.", oneIf(l.Out.Full))
	s.gauge("link_queue_seconds", "How long packets have lately queued on the direct link to the peer.", l.Out.Queue.Seconds())
	s.gauge("link_drops_large", "1 if the direct link to the peer loses large packets and passes small ones.", oneIf(l.Out.DropsLarge))
	s.gauge("link_relayed", "1 if messages to the peer go through a third node.", oneIf(l.Relay != 0))
	const bytesHelp = "Bytes sent to the peer: for the first time, again after a loss, or in advance of one."
	s.with("purpose", "useful").counter("link_sent_bytes_total", bytesHelp, l.UsefulBytes)
	s.with("purpose", "resent").counter("link_sent_bytes_total", bytesHelp, l.ResentBytes)
	s.with("purpose", "redundant").counter("link_sent_bytes_total", bytesHelp, l.RedundantBytes)
	s.counter("link_sent_packets_total", "Packets sent to the peer.", l.PacketsSent)
	s.counter("link_resent_packets_total", "Packets sent again after a loss.", l.Resends)
	s.counter("link_copied_packets_total", "Extra copies sent in advance of a loss.", l.Copies)
	s.counter("link_rejected_packets_total", "Packets that claimed to be from the peer and could not prove it.", l.Rejected)
}

// scrape emits metrics that share some labels.
type scrape struct {
	out            chan<- prometheus.Metric
	labels, values []string
}

func (s scrape) with(label, value string) scrape {
	return scrape{s.out, append(slices.Clip(s.labels), label), append(slices.Clip(s.values), value)}
}

func (s scrape) describe(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("holdfast_"+name, help, s.labels, nil)
}

func (s scrape) gauge(name, help string, value float64) {
	s.out <- prometheus.MustNewConstMetric(s.describe(name, help), prometheus.GaugeValue, value, s.values...)
}

func (s scrape) counter(name, help string, value uint64) {
	s.out <- prometheus.MustNewConstMetric(s.describe(name, help), prometheus.CounterValue, float64(value), s.values...)
}

func (s scrape) latencies(h gateway.Histogram) {
	var total uint64
	buckets := map[float64]uint64{}
	for i, count := range h.Counts {
		if total += count; i < len(h.Bounds) {
			buckets[h.Bounds[i].Seconds()] = total
		}
	}
	description := s.describe("request_duration_seconds", "Time from a data command's arrival to its answer.")
	s.out <- prometheus.MustNewConstHistogram(description, total, h.Sum.Seconds(), buckets, s.values...)
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
