# Open: service tiers miss their limits on first tokens

**Found by** the [simulated runs of the tiers](../service-tiers.md). Behind a full backlog, a short `priority` prompt waits 1.5 to 2.1 times as long as on an idle fleet, against a limit of 1.5.
Unlimited `flex` work lengthens the other first tokens by 23 to 38% at p90, against a limit of 20%. The causes are not known.

**Test.** None yet.
