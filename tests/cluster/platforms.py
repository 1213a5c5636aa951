"""What the tests of OpenStack and of Proxmox VE share."""

import json
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from cluster import PATIENCE, Cluster

HERE = Path(__file__).parent
PLATFORMS = HERE.parents[1] / "platforms"
TENANT = "cloud"


class Refused(Exception):
    pass


class Service:
    """A platform's code, in a process of its own. Calls and answers are lines of JSON."""

    def __init__(self, *command: object, env: dict[str, str]) -> None:
        self.process = subprocess.Popen(
            [str(word) for word in command],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=env,
        )

    def __call__(self, *call: object) -> Any:
        print(json.dumps(call), file=self.process.stdin, flush=True)
        line = self.process.stdout.readline()
        assert line, f"{self.process.args} has died"
        answer = json.loads(line)
        if "error" in answer:
            raise Refused(answer["error"])
        return answer["result"]

    def close(self) -> None:
        try:
            self.process.communicate(timeout=PATIENCE)
        finally:
            self.process.kill()


@dataclass
class Access:
    urls: str  # with commas between them
    certificate: Path
    token: str


def admit_platform(cluster: Cluster) -> Access:
    """Makes its tenant, as the manual says. Hosts get only the disks that the platform gives."""
    cluster.cli("tenant", "create", TENANT)
    certificate = cluster.dir / "api.pem"
    certificate.write_text(cluster.cli("api", "certificate").stdout)
    token = cluster.cli("token", "create", "platform", "--tenant", TENANT).stdout.strip()
    return Access(",".join(cluster.cli("api", "urls").stdout.split()), certificate, token)
