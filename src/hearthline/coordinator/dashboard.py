"""Routes of the dashboard's static files."""

from functools import partial
from pathlib import Path

import msgspec
from aiohttp import web

from hearthline.protocol.scoring.decisions import FallbackReason
from hearthline.protocol.scoring.explanations import explain_fallback, explain_zero
from hearthline.protocol.scoring.measurements import Measurement, RowCheck, ZeroReason

_STATIC_DIRECTORY = Path(__file__).with_name("static")
_CONTENT_TYPES = {".html": "text/html", ".css": "text/css", ".js": "text/javascript"}
_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; img-src data:; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-cache",
}


def add_dashboard_routes(application: web.Application) -> None:
    """Serve the dashboard at `/` and its scripts and styles under `/static/`."""
    for path in _STATIC_DIRECTORY.iterdir():
        route = "/" if path.name == "index.html" else f"/static/{path.name}"
        handler = partial(_send_file, path.read_bytes(), _CONTENT_TYPES[path.suffix])
        application.router.add_get(route, handler)
    constants = {
        b"ZERO_EXPLANATIONS": {reason: explain_zero(reason) for reason in ZeroReason},
        b"FALLBACK_EXPLANATIONS": {reason: explain_fallback(reason) for reason in FallbackReason},
        b"REPORT_FIELDS": {"measurement": Measurement._fields, "row_check": RowCheck._fields},
    }
    module = b"".join(
        b"export const %s = %s;" % (name, msgspec.json.encode(value))
        for name, value in constants.items()
    )
    application.router.add_get(
        "/static/reasons.js", partial(_send_file, module, _CONTENT_TYPES[".js"])
    )


async def _send_file(body: bytes, content_type: str, request: web.Request) -> web.Response:
    return web.Response(body=body, content_type=content_type, charset="utf-8", headers=_HEADERS)
