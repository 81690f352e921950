"""Real nginx with the configuration of examples/nginx."""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path

from hearthline.coordinator.replication.certificates import write_credentials

EXAMPLE_PATH = Path(__file__).parents[2] / "examples" / "nginx" / "hearthline.conf"
NGINX = shutil.which("nginx", path=f"{os.environ['PATH']}:/usr/sbin")
MAIN_CONFIG = """
daemon off; master_process off; pid nginx.pid; events {}
http {
    access_log off;
    gzip on; gzip_types *;
    client_body_temp_path body; proxy_temp_path proxy;
    fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
    include hearthline.conf;
}
"""


@contextlib.contextmanager
def run_nginx(path, address, coordinator_address, storage_address, omitted_line=None):
    """Serve HTTPS at `address`, and yield the file of its certificate authority."""
    files = write_credentials(os.urandom(32), {"127.0.0.1"}, path / "tls")
    text = EXAMPLE_PATH.read_text()
    for old, new in [
        ("server 127.0.0.1:7400", f"server {coordinator_address}"),
        ("server 127.0.0.1:7500", f"server {storage_address}"),
        ("listen 443", f"listen {address}"),
        ("/etc/ssl/hearthline/certificate.pem", str(files.certificate_file)),
        ("/etc/ssl/hearthline/key.pem", str(files.key_file)),
        *([(omitted_line, "")] if omitted_line else []),
    ]:
        assert old in text
        text = text.replace(old, new)
    (path / "hearthline.conf").write_text(text)
    (path / "nginx.conf").write_text(MAIN_CONFIG)
    command = [NGINX, "-p", path, "-e", path / "error.log", "-c", path / "nginx.conf"]
    with subprocess.Popen(command) as process:
        try:
            yield files.authority_file
        finally:
            process.kill()
