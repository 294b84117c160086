# O15. `replace` cannot finish where one zone has three of five votes

**State:** fixed.

**How it showed.** With zones of three, one and one, it promoted the successor, and then refused for ever to remove the old voter.

**Cause.** The removal was refused if any *other* zone was over the limit, although the exchange had nothing to do with that zone.

**Fix.** A group with an extra voter may lose one if that undoes the last promotion, or completes an exchange that the zone rule allows. That is the rule by which the exchange began.

**Cost.** None.

**Test.** `TestReplaceFinishesWhereOneZoneHasThreeOfFiveVotes` in `admin/operate`.

**Review.** Nobody else has tried to break it yet.
