import pytest
from msgspec.structs import replace

from hearthline.coordinator.replication.certificates import write_credentials
from hearthline.local.pool import LocalPool
from hearthline.operations.init import create_pool
from hearthline.operations.verify import RoundVerifier
from hearthline.pool.config import PoolConfig, TlsConfig, build_local_config
from hearthline.protocol.errors import HearthlineError
from tests.support.operations import call_pool, invoke_json, run_training_round
from tests.support.pools import build_test_parameters


def use_https(nodes):
    return tuple(replace(node, url=node.url.replace("http:", "https:")) for node in nodes)


def test_pool_runs_over_tls_with_a_private_authority(tmp_path, monkeypatch):
    files = write_credentials(bytes(32), {"127.0.0.1"}, tmp_path)
    tls = TlsConfig(str(files.certificate_file), str(files.key_file), str(files.authority_file))
    local = build_local_config(1, 2)
    config = PoolConfig(
        use_https(local.coordinators),
        use_https(local.storage),
        tls,
        parameters=build_test_parameters(),
    )
    pool = create_pool(tmp_path / "pool", model="tiny", config=config, validator_count=1)
    with LocalPool(pool) as nodes:
        with monkeypatch.context() as patch:
            patch.setenv("SSL_CERT_FILE", tls.ca_file)
            nodes.start_all()
        number = run_training_round(pool).header.round_number
        verdict = call_pool(
            pool, lambda connection: RoundVerifier(*connection).verify_round(number)
        )
        assert verdict.is_model_checked
        manifest = invoke_json("pool", "backup", pool.path, tmp_path / "backup")
        assert manifest["final_round_number"] == number
        with pytest.raises(HearthlineError, match=r"certificate verify failed.*SSL_CERT_FILE"):
            invoke_json("verify", nodes.urls[0], "--timeout-s=2")
        with pytest.raises(HearthlineError, match="if it uses TLS, use https://"):
            invoke_json("status", nodes.urls[0].replace("https:", "http:"), "--timeout-s=2")
