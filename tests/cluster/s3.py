"""A real S3 server on loopback: MinIO, which the test starts."""

import hashlib
import os
import shutil
import subprocess
import urllib.parse
from collections.abc import Iterator
from pathlib import Path
from xml.etree import ElementTree

import pytest
from cluster import PATIENCE, wait_until
from ports import free_ports

MINIO = shutil.which("minio", path=f"/usr/local/lib/millpond-tests/minio-server/bin:{os.defpath}")


class Server:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.port = free_ports(2)
        self.endpoint = f"http://127.0.0.1:{self.port}"
        self.access_key = "tester"
        self.secret_key = os.urandom(16).hex()
        self._buckets = 0

    def start(self) -> None:
        (self.folder / "data").mkdir(parents=True, exist_ok=True)
        env = {
            "HOME": str(self.folder),
            "PATH": os.defpath,
            "MINIO_ROOT_USER": self.access_key,
            "MINIO_ROOT_PASSWORD": self.secret_key,
            "MINIO_UPDATE": "off",
            "MINIO_BROWSER": "off",
            "MINIO_CALLHOME_ENABLE": "off",
        }
        here = [f"--address=127.0.0.1:{self.port}", f"--console-address=127.0.0.1:{self.port + 1}"]
        log = self.folder / "minio.log"
        with log.open("a") as out:
            command = [str(MINIO), "server", "--quiet", *here, str(self.folder / "data")]
            self.process = subprocess.Popen(command, env=env, stdout=out, stderr=out)
        wait_until(lambda: self.request("GET", "/")[0] == 200, log.read_text)

    def stop(self) -> None:
        self.process.kill()
        self.process.wait()

    def request(
        self, method: str, path: str, body: bytes = b"", *headers: str
    ) -> tuple[int, bytes]:
        """The status, which is zero if there is no answer, and the body."""
        command = ["curl", "--disable", "--silent", "--noproxy", "*", "--request", method]
        command += ["--aws-sigv4", "aws:amz:us-east-1:s3", "--write-out", "%{http_code}"]
        command += ["--user", f"{self.access_key}:{self.secret_key}", self.endpoint + path]
        command += ["--header", f"x-amz-content-sha256: {hashlib.sha256(body).hexdigest()}"]
        command += [word for header in headers for word in ("--header", header)]
        if method == "PUT":
            command += ["--header", "Content-Type: application/octet-stream", "--data-binary", "@-"]
        out = subprocess.run(command, input=body, capture_output=True, timeout=PATIENCE).stdout
        return int(out[-3:]), out[:-3]

    def new_bucket(self, *headers: str) -> "Bucket":
        self._buckets += 1
        name = f"bucket-{self._buckets}"
        wait_until(lambda: self.request("PUT", f"/{name}", b"", *headers)[0] in (200, 409), name)
        return Bucket(self, name)


class Bucket:
    def __init__(self, server: Server, name: str) -> None:
        self.server = server
        self.name = name

    def configure(self, config: Path, **settings: str) -> None:
        """Adds [backup] to that file, with the secret beside it. Roles read it at their start."""
        secret = config.with_name("backup.secret")
        secret.touch(0o600)
        secret.write_text(self.server.secret_key + "\n")
        usual = {
            "endpoint": self.server.endpoint,
            "bucket": self.name,
            "access_key": self.server.access_key,
        }
        with config.open("a") as file:
            file.write("\n[backup]\n")
            file.writelines(f'{key} = "{value}"\n' for key, value in (usual | settings).items())

    def _request(self, method: str, tail: str, body: bytes = b"") -> bytes:
        status, reply = self.server.request(method, f"/{self.name}{tail}", body)
        assert status // 100 == 2, (status, reply)
        return reply

    def get(self, name: str) -> bytes:
        return self._request("GET", f"/{name}")

    def put(self, name: str, content: bytes) -> None:
        self._request("PUT", f"/{name}", content)

    def delete(self, name: str) -> None:
        self._request("DELETE", f"/{name}")

    def objects(self, prefix: str = "") -> dict[str, int]:
        """Their sizes, by name."""
        sizes: dict[str, int] = {}
        after = ""
        while True:
            query = f"?{after}list-type=2&prefix={urllib.parse.quote(prefix, safe='')}"
            page = ElementTree.fromstring(self._request("GET", query))
            for each in page.findall("{*}Contents"):
                sizes[each.findtext("{*}Key", "")] = int(each.findtext("{*}Size", ""))
            if not (token := page.findtext("{*}NextContinuationToken")):
                return sizes
            after = f"continuation-token={urllib.parse.quote(token, safe='')}&"

    def size(self) -> int:
        return sum(self.objects().values())


@pytest.fixture(scope="session")
def s3_server(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Server]:
    if not MINIO:
        pytest.fail("MinIO is not installed: run `scripts/install-packages test`")
    server = Server(tmp_path_factory.mktemp("s3"))
    try:
        server.start()
        yield server
    finally:
        server.stop()
        shutil.rmtree(server.folder)


@pytest.fixture
def bucket(s3_server: Server) -> Bucket:
    """An empty one, for this test alone."""
    return s3_server.new_bucket()
