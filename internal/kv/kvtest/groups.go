package kvtest

import (
	"slices"
	"strings"
)

// GroupTemplates has the commands of consumer groups, among enough others to give them entries.
var GroupTemplates = slices.Concat(slices.Repeat([]string{
	"XADD stream newid member member", "XADD stream newid member member", "XADD stream newid member member",
	"XGROUP CREATE stream team cursor MKSTREAM? readsofar?", "XGROUP CREATECONSUMER stream team worker",
	"XREADGROUP GROUP team worker atmost? STREAMS stream >", "XREADGROUP GROUP team worker atmost? NOACK? STREAMS stream stream unread unread",
	"XACK stream team lateid lateid? id?", "XDEL stream lateid",
	"XPENDING stream team", "XPENDING stream team idlefor? idbound idbound amount worker?",
	"XCLAIM stream team worker hours lateid lateid? id? claiming? claiming?", "XAUTOCLAIM stream team worker hours idbound atmost? JUSTID?",
	"XINFO GROUPS stream", "XINFO CONSUMERS stream team", "XINFO STREAM stream", "XINFO STREAM stream FULL atmost?",
	"XLEN stream", "XREVRANGE stream + - COUNT 2", "XREAD STREAMS stream lateid",
}, 8), []string{
	"XGROUP SETID stream team cursor readsofar?", "XGROUP SETID stream team idbound", "XGROUP DESTROY stream team", "XGROUP DELCONSUMER stream team worker",
	"XSETID stream lateid setting? setting?", "XSETID stream lateid setting?", "XTRIM stream trim", "COPY stream stream REPLACE", "RENAME {t}x2 stream",
})

func init() {
	long := strings.Repeat("n", 300)
	phrases["team"] = []string{"g", "g", "g", "g\x00", long}
	phrases["worker"] = []string{"ann", "an", "\x00\x01", "\xff", long}
	phrases["unread"] = []string{">", ">", "0", "cursor"}
	phrases["readsofar"] = []string{"ENTRIESREAD amount"}
	phrases["hours"] = []string{"0", "0", "3600000"}
	phrases["idlefor"] = []string{"IDLE hours"}
	phrases["claiming"] = []string{"FORCE", "JUSTID", "IDLE 7200000", "TIME 0", "RETRYCOUNT amount", "LASTID lateid"}
	phrases["setting"] = []string{"ENTRIESADDED amount", "MAXDELETEDID id"}
	makers["lateid"] = func(w *Workload) []string { return []string{w.streamID(max(0, w.streamTime-w.IntN(8)))} }
}
