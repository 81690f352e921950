"""Builds live structs from the frozen ones. No other module knows the fields of both.

Fields are matched by name. A field that live code has dropped is left out, and a new one gets its
default. `_EXCEPTIONS` supplies any field for which that is wrong.
"""

import copy
import functools
from collections.abc import Callable, Iterator, MutableMapping
from typing import Any, TypeVar, cast

import msgspec
from msgspec import UNSET, inspect

from hearthline.compat.v4 import batch_usage, ledger, messages, parameters, records
from hearthline.compat.v4 import state as frozen_state
from hearthline.compat.v5.ledger import VestingLedger, upgrade_ledger
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.pool_state import PoolState
from hearthline.protocol.scoring.decisions import Standing

T = TypeVar("T")

# By frozen type: returns the live fields that do not follow from those of the same name. UNSET
# selects the live default.
_EXCEPTIONS: dict[type, Callable[[Any], dict[str, object]]] = {
    frozen_state.PoolState: lambda _: {"format_version": UNSET, "vesting": UNSET},
    batch_usage.BatchUsage: lambda usage: {
        "lost_batch_count": sum(lost.batch_count for lost in usage.lost_batches)
    },
    # The auditors have signed their reports under the old rules, so the audit starts again.
    ledger.PendingAccount: lambda account: {"progress": UNSET},
    ledger.WorkerStanding: lambda standing: {"is_vetted": standing.has_passed_full_shard},
    records.RoundOpening: lambda opening: {"newcomer_capacity": opening.capacity},
    records.UpdateResult: lambda update: {"standing": Standing.UNRECORDED},
    parameters.ScoringRules: lambda rules: {
        "is_training_open": None,
        "max_weighted_credit": rules.max_credit,
    },
    messages.LeafEvidence: lambda leaf: {"screened_count": len(leaf.update_indexes)},
}

_inspect_type = functools.cache(inspect.type_info)


def convert_value(value: object, live_type: type[T]) -> T:
    """Return the frozen `value` as a `live_type`."""
    return cast(T, _convert(value, _inspect_type(live_type)))  # type: ignore[arg-type]


def upgrade_state(state: frozen_state.PoolState) -> PoolState:
    """Return the live form of `state`. It opens no round until its upgrade is logged."""
    state = copy.deepcopy(state)
    state.convert_used_batch_count()
    if state.protocol_version < 4:
        state.vesting.convert_version_3(state.final_round_number)
    pool = convert_value(state, PoolState)
    pool.vesting = upgrade_ledger(convert_value(state.vesting, VestingLedger))
    if state.protocol_version == 1:  # its pool.toml lacks this setting, so it has the live default
        size = Parameters().min_preview_update_size
        pool.parameters = msgspec.structs.replace(pool.parameters, min_preview_update_size=size)
    pool.storage_health.set_nodes(pool.storage_nodes)
    return pool


def remove_dropped_settings(table: MutableMapping[str, Any]) -> list[str]:
    """Delete the settings that only versions 2 to 4 define from `table`; return their names."""
    return list(_remove_dropped(table, parameters.Parameters, Parameters))


def _remove_dropped(table: Any, frozen_type: Any, live_type: Any) -> Iterator[str]:
    live_types = {field.name: field.type for field in msgspec.structs.fields(live_type)}
    for field in msgspec.structs.fields(frozen_type):
        if (name := field.name) in table and name not in live_types:
            del table[name]
            yield name
        elif isinstance(table.get(name), dict) and hasattr(field.type, "__struct_fields__"):
            names = _remove_dropped(table[name], field.type, live_types[name])
            yield from (f"{name}.{item}" for item in names)


def _convert(value: Any, target: inspect.Type) -> Any:
    if value is None:
        return None
    match target:
        case inspect.Metadata():
            return _convert(value, target.type)
        case inspect.UnionType():  # of one type and None
            return _convert(value, target.types[0])
        case inspect.StructType() | inspect.NamedTupleType() | inspect.DataclassType():
            exceptions = _EXCEPTIONS.get(type(value), lambda _: {})(value)
            fields = {}
            for field in target.fields:
                item = exceptions.get(field.name, getattr(value, field.name, UNSET))
                if item is not UNSET:
                    fields[field.name] = _convert(item, field.type)
            return target.cls(**fields)
        case inspect.ListType():
            return [_convert(item, target.item_type) for item in value]
        case inspect.VarTupleType():
            return tuple(_convert(item, target.item_type) for item in value)
        case inspect.DictType():
            return {key: _convert(item, target.value_type) for key, item in value.items()}
        case inspect.EnumType():
            return target.cls(value)
    return copy.copy(value)
