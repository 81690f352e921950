"""Finds the sites whose loss would stop a pool."""

from collections import Counter
from collections.abc import Iterator, Sequence

from hearthline.protocol.parameters import Parameters, compute_write_quorum

SITE_WARNING_PREFIX = "Losing site "


def list_site_warnings(
    parameters: Parameters,
    coordinator_sites: Sequence[str],
    storage_sites: Sequence[str],
    validator_sites: Sequence[str],
) -> Iterator[str]:
    """Yield a warning for each site without which a role has no quorum.

    Each sequence has the site of each machine of its role. An empty name is in no known site.
    """
    host_count, validator_count = len(storage_sites), len(validator_sites)
    write_quorum = compute_write_quorum(parameters.replica_count, host_count)
    roles = {  # the machines of each site, and how many of them the pool needs
        "coordinators": (Counter(coordinator_sites), len(coordinator_sites) // 2 + 1),
        "storage hosts": (Counter(storage_sites), max(write_quorum, (host_count + 1) // 2)),
        "validators": (
            Counter(validator_sites),
            max(parameters.quorum_size, validator_count // 2 + 1),
        ),
    }
    server_sites = sorted({*coordinator_sites, *storage_sites} - {""})
    if len(server_sites) == 2 and "" in coordinator_sites:
        yield (
            f"{SITE_WARNING_PREFIX}{server_sites[0]!r} or {server_sites[1]!r} would stop the pool, "
            "unless a coordinator is in a third site. Set each coordinator's site in pool.toml."
        )
    for site in sorted({*server_sites, *validator_sites} - {""}):
        if shortages := [
            f"{counts[site]:,} of {counts.total():,} {role}, and rounds need {needed_count:,}"
            for role, (counts, needed_count) in roles.items()
            if counts[site] and counts.total() - counts[site] < needed_count
        ]:
            yield (
                f"{SITE_WARNING_PREFIX}{site!r} would stop the pool: it has "
                f"{'; '.join(shortages)}. Spread each role evenly over three or more sites."
            )
