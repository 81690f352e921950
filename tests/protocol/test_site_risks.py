"""Warnings about sites whose loss would stop the pool. Each letter is the site of one machine."""

import pytest

from hearthline.protocol.parameters import Parameters
from hearthline.protocol.site_risks import list_site_warnings


@pytest.mark.parametrize(
    ("coordinators", "storage", "validators", "expected"),
    [
        ("abc", "aabbcc", "aabbcc", []),
        ("   ", "   ", "    ", []),
        ("abc", "abc", "aa    ", []),
        ("aab", "aaabbb", "", ["'a' would stop the pool: it has 2 of 3 coordinators"]),
        ("abc", "aabb", "", ["'a' would stop the pool: it has 2 of 4 storage hosts", "'b'"]),
        ("abc", "aaaaabbcc", "", ["it has 5 of 9 storage hosts, and rounds need 5"]),
        ("abc", "abc", "aaaabbcc", ["it has 4 of 8 validators, and rounds need 5"]),
        ("abc", "abc", "aab  ", ["it has 2 of 5 validators, and rounds need 4"]),
        ("   ", "aaabbb", "", ["'a' or 'b' would stop the pool, unless a coordinator"]),
    ],
)
def test_site_is_named_if_a_role_has_no_quorum_without_it(
    coordinators, storage, validators, expected
):
    sites = [[letter.strip() for letter in text] for text in (coordinators, storage, validators)]
    warnings = list_site_warnings(Parameters(), *sites)
    for warning, text in zip(warnings, expected, strict=True):
        assert text in warning
