"""Decodes stored rounds of versions 1 to 4 into the frozen types of version 4.

A view of a version 1 round is for display: its digests and signatures hold only for the stored
bytes, and its zero reasons and extension causes become the nearest later ones.
"""

from typing import Any

import msgspec
from msgspec import Raw
from msgspec.structs import asdict

from hearthline.compat.v1 import records as v1
from hearthline.compat.v1.parameters import convert_parameters
from hearthline.compat.v4 import records as v4
from hearthline.compat.v4.messages import Commit, DisputeRecord, Evidence, Reveal, ValidatorResult
from hearthline.compat.v4.parameters import (
    Measurement,
    Reference,
    RowCheck,
    ScheduleState,
    ScoringRules,
    ZeroReason,
)
from hearthline.compat.v4.records import (
    Deadlines,
    Extension,
    ExtensionCause,
    Phase,
    RoundBody,
    RoundChallenge,
    RoundDiagnostics,
    RoundHeader,
    RoundOpening,
    RoundRecord,
    UpdateResult,
)
from hearthline.compat.v4.schedule import compute_procedure
from hearthline.protocol.crypto import Signed

Json = bytes | str | Raw

NO_SIGNATURE = "0" * 128
_ZERO_REASONS = {
    "not_revealed": ZeroReason.NOT_REVEALED,
    "malformed": ZeroReason.INVALID,
    "norm_too_large": ZeroReason.INVALID,
    "proof_failed": ZeroReason.NOT_FROM_SHARD,
    "duplicate": ZeroReason.NOT_FROM_SHARD,
    "divergence_too_large": ZeroReason.HARMFUL,
    "raises_loss": ZeroReason.HARMFUL,
    "not_significant": ZeroReason.NO_GAIN,
    "mostly_noise": ZeroReason.NO_GAIN,
    "score_too_low": ZeroReason.NO_GAIN,
    "round_abandoned": ZeroReason.ROUND_ABANDONED,
}


class _Versioned(msgspec.Struct):
    protocol_version: int = 1
    header: "_Versioned | None" = None
    opening: "_Versioned | None" = None


def get_protocol_version(data: Json) -> int:
    """Return the version of a stored record, header, body or opening."""
    versioned = msgspec.json.decode(data, type=_Versioned)
    return (versioned.header or versioned.opening or versioned).protocol_version


def decode_record(data: Json) -> RoundRecord:
    """Decode a stored record."""
    if get_protocol_version(data) != 1:
        return v4.decode_record(data)
    record = msgspec.json.decode(data, type=v1.RoundRecord)
    header, body = record.header, record.body
    diagnostics = RoundDiagnostics(
        header.timeline_ms, body.reveals_per_second, header.max_token_count
    )
    return RoundRecord(_convert_header(header), _convert_body(body), NO_SIGNATURE, diagnostics)


def decode_header(data: Json) -> RoundHeader:
    """Decode a stored header."""
    if get_protocol_version(data) != 1:
        return msgspec.json.decode(data, type=RoundHeader)
    return _convert_header(msgspec.json.decode(data, type=v1.RoundHeader))


def decode_opening(data: Json) -> RoundOpening:
    """Decode a stored opening."""
    if get_protocol_version(data) != 1:
        return msgspec.json.decode(data, type=RoundOpening)
    return _convert_opening(msgspec.json.decode(data, type=v1.RoundOpening))


def decode_update_result(data: Json) -> UpdateResult:
    """Decode one stored element of `RoundBody.updates`."""
    if "arrival_ms" in msgspec.json.decode(data):
        return msgspec.json.decode(data, type=UpdateResult)
    return _convert_update(msgspec.json.decode(data, type=v1.UpdateResult))


def decode_validator_result(data: Json) -> ValidatorResult:
    """Decode one stored element of `RoundBody.validators`."""
    if "pay_units" in msgspec.json.decode(data):
        return msgspec.json.decode(data, type=ValidatorResult)
    return _convert_validator(msgspec.json.decode(data, type=v1.ValidatorResult))


def convert_reference(reference: v1.Reference) -> Reference:
    """Return the fields of `reference` that version 2 shares."""
    return Reference(**_select_shared_fields(reference, Reference))


def _select_shared_fields(value: msgspec.Struct, new_type: type[msgspec.Struct]) -> dict[str, Any]:
    fields = asdict(value)
    return {name: fields[name] for name in new_type.__struct_fields__ if name in fields}


def _convert_header(header: v1.RoundHeader) -> RoundHeader:
    commit_ms, reveal_ms = (header.timeline_ms[f"{name}_deadline"] for name in ("commit", "reveal"))
    fields = _select_shared_fields(header, RoundHeader)
    fields["deadlines"] = Deadlines(header.timeline_ms["opened"], commit_ms, reveal_ms, reveal_ms)
    fields["extensions"] = tuple(map(_convert_extension, header.extensions))
    return RoundHeader(
        protocol_version=1,
        passed_audit_count=0,
        failed_audit_count=0,
        vested_amount=header.worker_reward,
        forfeited_amount=0,
        **fields,
    )


def _convert_extension(extension: v1.Extension) -> Extension:
    is_log_fault = extension.cause.startswith("log_")
    cause = ExtensionCause.LOG_OUTAGE if is_log_fault else ExtensionCause.NO_WRITE_QUORUM
    return Extension(Phase(extension.phase), cause, extension.duration_ms)


def _convert_opening(opening: v1.RoundOpening) -> RoundOpening:
    fields = _select_shared_fields(opening, RoundOpening)
    fields["parameters"] = parameters = convert_parameters(opening.parameters)
    fields["reference"] = convert_reference(opening.reference)
    return RoundOpening(
        protocol_version=1,
        public_seed=opening.shard_seed,
        deadlines=Deadlines(0, 0, 0, 0),  # only the header has them
        capacity=parameters.max_workers,
        ticket_bits=0,
        reward_budget=parameters.round_reward,
        schedule=ScheduleState(),
        procedure=msgspec.structs.replace(
            compute_procedure(parameters, ScheduleState()),
            mode="open",
            step_candidates=tuple(opening.parameters["step_candidates"]),
            momentum=opening.parameters["momentum"],
        ),
        **fields,
    )


def _convert_body(body: v1.RoundBody) -> RoundBody:
    rules: dict[str, Any] = dict.fromkeys(ScoringRules.__struct_fields__, 0)
    rules |= _select_shared_fields(body.challenge.rules, ScoringRules)
    rules |= {"tolerance": Measurement(0), "row_tolerance": RowCheck()}
    return RoundBody(
        opening=_convert_opening(body.opening),
        seed=body.challenge.seed,
        challenge=RoundChallenge(body.challenge.seed, ScoringRules(**rules)),
        score_batches=(body.batches["score"],) if "score" in body.batches else (),
        step_batch=body.batches.get("step"),
        updates=list(map(_convert_update, body.updates)),
        validators=list(map(_convert_validator, body.validators)),
        juries=msgspec.convert(body.juries, list[DisputeRecord]),
        audits=[],
        transfers=[],
        evidence=Evidence(),
    )


def _convert_update(update: v1.UpdateResult) -> UpdateResult:
    commit, row = update.commit, update.measurement
    fields: dict[str, Any] = asdict(update) | {
        "commit": Signed(
            Commit(**_select_shared_fields(commit.body, Commit)), commit.key, commit.signature
        ),
        "reveal": update.reveal and Reveal(**asdict(update.reveal)),
        "measurement": row and Measurement(row.norm, row.gain, row.divergence),
        "zero_reason": update.zero_reason and _ZERO_REASONS[update.zero_reason],
    }
    return UpdateResult(arrival_ms=None, has_false_row=False, **fields)


def _convert_validator(result: v1.ValidatorResult) -> ValidatorResult:
    return ValidatorResult(pay_units=0, is_slashable=result.slashed > 0, **asdict(result))
