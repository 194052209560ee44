# Remote KV replicas

Every holder of a stream is in one band, so the loss of a band made its streams recompute all their rows.
`service.kv_replica` keeps a second copy in another band. Its measurements are pending.
