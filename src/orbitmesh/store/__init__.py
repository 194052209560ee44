"""The durable store: SQLite and etcd back ends."""
