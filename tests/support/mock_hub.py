"""A mock of the Hugging Face Hub on loopback, with the one repository owner/model."""

import base64
import json
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

_TOKEN = "hf_mock"
_MODEL_PATH = "/api/models/owner/model"


class MockHub(ThreadingHTTPServer):
    def __init__(self):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.files, self.commit_count, self.is_private, self.is_writable = {}, 0, None, True

    @property
    def commit_id(self):
        return f"{self.commit_count:040x}"

    def answer_request(self, path, body):
        """Return the status and the JSON value or bytes of the response."""
        if path == "/api/repos/create":
            request = json.loads(body)
            self.is_private = request.get("private") or request.get("visibility") == "private"
            return 200, {"url": f"{self.url}/owner/model"}
        if path == "/api/validate-yaml":
            return 200, {}
        if path == _MODEL_PATH:
            siblings = [{"rfilename": name} for name in (".gitattributes", *self.files)]
            return 200, {"id": "owner/model", "sha": self.commit_id, "siblings": siblings}
        if path.startswith(f"/owner/model/resolve/{self.commit_id}/"):
            return 200, self.files[path.rpartition("/")[2]]
        if not self.is_writable:
            return 403, {"error": "the token cannot write"}
        if path == f"{_MODEL_PATH}/preupload/main":
            mode = {"uploadMode": "regular", "shouldIgnore": False}
            return 200, {"files": [item | mode for item in json.loads(body)["files"]]}
        if path == f"{_MODEL_PATH}/commit/main":
            return self._apply_commit(*map(json.loads, body.splitlines()))
        return 404, {"error": path}

    def _apply_commit(self, header, *operations):
        if header["value"].get("parentCommit") != self.commit_id:
            return 412, {"error": "the branch has moved"}
        for operation in operations:
            value = operation["value"]
            if operation["key"] == "deletedFile":
                del self.files[value["path"]]
            else:
                self.files[value["path"]] = base64.b64decode(value["content"])
        self.commit_count += 1
        commit_url = f"{self.url}/owner/model/commit/{self.commit_id}"
        return 200, {"commitUrl": commit_url, "commitOid": self.commit_id}


class _Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status, value = 401, {"error": "invalid token"}
        if self.headers.get("Authorization") == f"Bearer {_TOKEN}":
            status, value = self.server.answer_request(self.path.partition("?")[0], body)
        content = value if isinstance(value, bytes) else json.dumps(value).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(content)))
        self.send_header("ETag", f'"{self.server.commit_id}"')
        self.send_header("X-Repo-Commit", self.server.commit_id)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else content)

    do_GET = do_HEAD = do_POST

    def log_message(self, *arguments):
        pass


@contextmanager
def serve_hub(monkeypatch):
    """Yield a `MockHub`, to which this process sends all of its hub requests."""
    with MockHub() as hub:
        monkeypatch.setattr("huggingface_hub.constants.ENDPOINT", hub.url)
        template = hub.url + "/{repo_id}/resolve/{revision}/{filename}"
        monkeypatch.setattr("huggingface_hub.constants.HUGGINGFACE_CO_URL_TEMPLATE", template)
        monkeypatch.setattr("huggingface_hub.constants.HF_HUB_OFFLINE", False)
        monkeypatch.setattr("huggingface_hub.constants.HF_HUB_DISABLE_TELEMETRY", True)
        monkeypatch.setenv("HF_TOKEN", _TOKEN)
        thread = threading.Thread(target=hub.serve_forever)
        thread.start()
        try:
            yield hub
        finally:
            hub.shutdown()
            thread.join()
