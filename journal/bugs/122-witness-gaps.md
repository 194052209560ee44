# Bug 122: rollbacks that no witness noticed

**Found by** a review of the journal, which admitted three gaps. None had a reproduction script.

## Witness files were not synced

A power loss could drop up to a second of evidence. If the store's current disks were missing at the next start, an older one would have served. A client now calls `fdatasync` in a thread before it
returns a reply with a new revision. The revision enters the host's shared table only then, so other processes that find it there skip their own sync.
`test_witness_file_is_synced_before_the_reply_is_returned` failed on 022d613. No real power loss was tried.

In two runs of 1,500 writes to the embedded store on a busy host, the client's CPU per write went from 0.16 and 0.32 ms to 0.40 and 0.51 ms. The median latency was 0.8 and 1.7 ms before, and 1.1 and 1.3 ms after.
A host whose disk hangs now gives `store_unavailable` after 3 s.

## Deletions did not advance etcd's revision

They carry no put, so that they pass a full store. The client now follows them with a put in a separate request. If a full store refuses that, it still witnesses the log position of launched members.
The case `deletion` of `test_member_without_the_last_confirmed_change_does_not_start` failed on 022d613. Only deletions in an operator's own etcd, while it is full, stay unwitnessed. The sweep repeats those.

## A rollback of every state directory

No fix is possible within the cluster. After such a rollback, every byte that it can read equals that of a cluster which was stopped at the earlier moment, and which must start.
Only a client still has evidence: a resume after a token that the store lacks gets `invalid_position`.
