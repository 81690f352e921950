"""The ordered log: SQLite for one coordinator, a supervised etcd cluster for several."""
