# A node that received repairs sent no mean

- **Found by:** a quarter of the storm on 27 machines, with one site's servers killed.
- **How it showed:** About 490 workers of two homes got the mean 7-10 s after it was logged, and 3-6 s after finality. Both nodes had stored it after about 1 s. They received 130-200 MB/s, and sent 20-40.
- **Cause, from the code:** Newer copies overtook a worker's mean for 4 s. A poll ended after 2.5 s, and the next one started at the end of the queue. So copies that used every slot held all means back for as long as they lasted. That those bytes were repairs is inferred.
- **Fix:** After finality, a mean has the priority of a read. Before it, a node that falls behind its peers [sends its workers elsewhere](../slow-homes.md).
- **Cost:** Up to eight small requests per second from each node whose backlog exceeds 0.8 s, and a handshake for each worker that moves.
- **Test:** `tests/storage/test_model_priority.py` and `tests/storage/test_mean_backlog.py`.
