# U7. A node that returns just after `replace_after` uses up its zone's spare

**State:** fixed.

**How it showed.** The spare had taken the node's seat in the catalog, which goes first and is tiny. The node returned, and the data groups dropped their learners. The zone's next death found no spare, beside an idle machine. Nothing was lost.

**Cause.** Leaders, the spare and `status` all took a seat in the catalog for work.

**Fix.** A spare with that seat alone is free, unless leaders still ask about the voter whose seat it was. Without that condition, two dead nodes could share one spare. Leaders rank it after the spares that hold nothing.
Giving the seat back would need a second kind of replacement, of a live voter.

**Cost.** If the next dead node votes in the catalog too, this spare cannot take a second seat. The data groups heal, and the catalog waits for another spare.
While the returned node votes anywhere, other spares leave this one out when they count the machines of an outage, as they did before.

**Test.** `go test ./internal/core ./internal/heal ./internal/admin/overview -run 'OnlyTheCatalog|ASeatInTheCatalog'`.
