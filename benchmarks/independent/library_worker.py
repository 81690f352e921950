"""Submits noise through the standard worker's client, to test its moves between home nodes."""

import asyncio
import secrets

from hearthline.protocol.errors import RefusedError
from hearthline.worker.submission import sign_submission


async def submit_through_library(home, observer, submitter, identity, update):
    """Run one round of `identity`. The upload starts shortly before the send-by time."""
    number, signing_key = submitter.round_number, identity.signing_key
    await home.choose_home()
    status = await home.get_status()
    while status.round_number < number:
        status = await home.get_status(status.version)
    if (opening := home.opening) is None or opening.round_number != number:
        return
    data, salt = submitter.record_update(identity, update), secrets.token_hex(32)
    messages = sign_submission(
        signing_key, observer.pool_id, opening, data, len(update.row_gains), salt=salt
    )
    try:
        await home.submit_commit(messages.commit_request)
    except RefusedError:
        return
    # The worker was ready in time, so a home that hides the reveal phase is no excuse.
    commit_close = asyncio.create_task(home.wait_for_commit_close(number))
    labels = await submitter.wait_for_upload_start(identity)
    await commit_close
    labels["homes"] = [node.name for node in home.list_nodes()]
    upload = home.create_upload(messages.reveal, data)
    labels["trace"] = upload.trace
    try:
        await home.run_upload(upload)
        code = None
    except RefusedError as error:
        code = error.code
    submitter.record_upload(code, labels)
