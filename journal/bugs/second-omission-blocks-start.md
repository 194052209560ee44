# After a start without one host, the loss of another blocked every start

**Found by** the independent test of the operator's tools. Hosts a and b started without c. Then a was lost and c returned. b had every write, yet b and c never became ready.

**Cause.** A regression from [the removal of an omitted member](omitted-member-overwrites-store.md). It left two voters, and adding the third takes both.

**Fix.** A cluster that starts anew removes no member, since [the fence](rejoined-member-overwrites-store.md) excludes the omitted process.

**Test.** `test_omitted_member_replaces_another_lost_one` failed with the removal. On real processes, the stations of b and c then replayed the stream.
They printed no ready line, because one station had no satellite without host a. The same happens without the first omission.

**Later.** A running cluster that omitted a host still removed its member. It [now omits none](omission-in-running-cluster.md), so no member is removed.
