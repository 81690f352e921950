# Acknowledged copies skipped a live site

- **Found by:** a tester who did not write the code.
- **How it showed:** After one crash, 2-5 of 12 reveals had no copy in that node's site.
- **Cause:** A failed target was replaced by the next of a fixed list.
- **Fix:** The replacement is a healthy node of a site without a copy. A site is given up after two stalled nodes.
- **Cost:** One more stall timeout if a whole site is silent; not measured.
- **Test:** `tests/storage/test_outages.py::test_copy_for_a_crashed_node_stays_in_its_site`
