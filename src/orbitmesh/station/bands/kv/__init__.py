"""Where a stream's KV rows are on bands. Other packages use only KvReplicaSet."""
