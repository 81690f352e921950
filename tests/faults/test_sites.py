"""The links that each fault of a site cuts."""

import itertools

import pytest

from devtools.faults.sites import Sites
from hearthline.bench.addresses import build_config
from hearthline.bench.scenario import Fault, Scenario
from tests.support.histories import build_plan

WORKER = ""


def list_cut_pairs(action):
    plan = build_plan(sites=3, validators=3, launcher="virtual")
    sites = Sites(plan, build_config(["127.0.0.1"] * 3, [("127.0.0.1", "")] * 3, 12_000, None))
    links = itertools.permutations([*sites.node_names, WORKER], 2)
    return {link for link in links if sites.is_cut(action, "storage-0", *link)}


def build_links(first_names, second_names):
    pairs = list(itertools.product(first_names, second_names))
    return {*pairs, *(pair[::-1] for pair in pairs)}


def list_nodes(*indexes, roles=("storage", "validator")):
    return [f"{role}-{index}" for role in roles for index in indexes]


def test_isolated_site_reaches_only_itself():
    roles = ("coordinator", "storage", "validator")
    others = [*list_nodes(1, 2, roles=roles), WORKER]
    assert list_cut_pairs("isolate_site") == build_links(list_nodes(0, roles=roles), others)


def test_cuts_between_sites_spare_coordinators_and_workers():
    assert list_cut_pairs("cut_site") == build_links(list_nodes(0), list_nodes(1, 2))
    assert list_cut_pairs("cut_site_pair") == build_links(list_nodes(0), list_nodes(1))


def test_options_that_do_not_apply_are_refused():
    with pytest.raises(ValueError, match="but sites is 1"):
        Scenario(faults=(Fault(action="cut_site", target="leader", round_number=1),))
    with pytest.raises(ValueError, match="need root"):
        Scenario(sites=3)
    with pytest.raises(ValueError, match="rate_mbit_s does not apply"):
        Fault(action="kill", target="leader", round_number=1, rate_mbit_s=1)
