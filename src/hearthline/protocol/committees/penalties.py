"""The penalties in a round's record."""

from hearthline.protocol.records import RoundBody


def list_suspended(body: RoundBody) -> set[int]:
    """Return the validators that the round's quorums and majorities omit."""
    is_exact = body.opening.protocol_rules.slashes_only_exact_errors
    return {
        index
        for index, result in enumerate(body.validators)
        if (result.is_slashable if is_exact else result.suspension_reason)
    }
