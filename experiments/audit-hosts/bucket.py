"""A bucket of the run's own for the archive, and the harm that can come to its objects."""
import os
import re
import secrets
import subprocess
import tempfile
import time
from pathlib import Path
from urllib.parse import quote

from machines import LOAD, address, environment

ADDRESS = f"{address(LOAD)}:9000"
URL = f"http://{ADDRESS}/bucket"
environment.update(AWS_ACCESS_KEY_ID="audit", AWS_SECRET_ACCESS_KEY=secrets.token_hex(16), AWS_REGION="us-east-1")
os.environ.update(environment)  # Commands such as `restore` read the archive too.

servers: list[subprocess.Popen[bytes]] = []
# versions has what a bucket's versions would: the objects that were lost or damaged, to be put back.
versions: dict[str, bytes] = {}
snapshot: dict[str, bytes] = {}


def request(method: str, bodies: dict[str, bytes]) -> dict[str, bytes]:
    """Sends a request for each path, and returns the answers, but for any that found nothing. They share one process,
    since a process for each of a thousand objects would put the next fault off by half a minute."""
    with tempfile.TemporaryDirectory() as scratch:
        files = {path: Path(scratch, str(n)) for n, path in enumerate(bodies)}
        config = ""
        for path, file in files.items():
            config += f'url = "{URL}/{path}"\noutput = "{file}.answer"\n'
            if method == "PUT" and path:
                file.write_bytes(bodies[path])
                config += f'upload-file = "{file}"\n'
        command = ["curl", "-sS", "--no-progress-meter", "--parallel", "--parallel-max", "8", "--config", "-",
                   "-X", method, "--aws-sigv4", "aws:amz:us-east-1:s3", "--noproxy", "*",
                   "--user", f"audit:{environment['AWS_SECRET_ACCESS_KEY']}",
                   "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--write-out", "%{url} %{http_code}\n"]
        lines = subprocess.check_output(command, input=config, text=True).splitlines() if bodies else []
        statuses = dict(line.removeprefix(f"{URL}/").split(" ") for line in lines)
        assert set(statuses.values()) <= {"200", "404" if method == "GET" else "204"}, statuses
        return {path: file.with_suffix(".answer").read_bytes() for path, file in files.items()
                if method == "GET" and statuses[path] == "200"}


def serve_versions() -> None:
    """The audit's own bucket keeps every version, without which no CometBFT node lets go of a block."""
    Path("archive").mkdir(exist_ok=True)
    server = subprocess.Popen(["./audit", "bucket", "-dir", "archive", "-listen", ADDRESS], stdout=subprocess.PIPE)
    servers.append(server)
    assert server.stdout and server.stdout.readline(), "the bucket did not start"


def serve_minio(minio: str) -> None:
    env = {"MINIO_ROOT_USER": "audit", "MINIO_ROOT_PASSWORD": environment["AWS_SECRET_ACCESS_KEY"],
           "MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "HOME": "."}
    with open("minio.log", "w") as log:
        server = subprocess.Popen([minio, "server", "--address", ADDRESS, "archive"], env=env, stdout=log, stderr=log)
    servers.append(server)
    ready = ["curl", "-sf", "--noproxy", "*", f"http://{ADDRESS}/minio/health/cluster"]
    while server.poll() is None and subprocess.call(ready):
        time.sleep(0.1)
    request("PUT", {"": b""})


def stop_bucket() -> None:
    while servers:
        servers[-1].kill()
        servers.pop().wait()


def keys(after: str = "") -> list[str]:
    query = f"?list-type=2&start-after={quote(after, safe='')}"
    listing = request("GET", {query: b""})[query].decode()
    page: list[str] = re.findall("<Key>(.*?)</Key>", listing)
    return page if "<IsTruncated>false" in listing else page + keys(page[-1])


def objects() -> dict[str, bytes]:
    """Nodes meanwhile delete the recovery files that a later checkpoint outdates. Nothing else may vanish."""
    listed = keys()
    found = request("GET", dict.fromkeys(listed, b""))
    assert all(key in found or ".recovery/" in key for key in listed), "an object of the history has vanished"
    return found


def back_up_bucket() -> None:
    snapshot.update(objects())


def rewind_bucket(for_good: bool) -> None:
    """Puts the bucket back to its snapshot, which is empty if none was taken."""
    changed = {key: body for key, body in objects().items() if snapshot.get(key) != body}
    request("PUT", {key: snapshot[key] for key in changed if key in snapshot})
    request("DELETE", {key: b"" for key in changed if key not in snapshot})
    print("   objects rewound:", len(changed), flush=True)
    assert changed, "nothing had been archived"
    if not for_good:
        versions.update(changed)


def damage_bucket() -> None:
    """Gives every other object its neighbour's contents, and flips a bit in each of the rest."""
    versions.update(objects())
    bodies, damaged = list(versions.values()), {}
    for n, (key, body) in enumerate(versions.items()):
        flipped = bytearray(body)
        flipped[len(body) // 2] ^= 1
        damaged[key] = bodies[n - 1] if n % 2 else bytes(flipped)
    request("PUT", damaged)
    print("   objects damaged:", len(versions), flush=True)


def mend_bucket() -> None:
    request("PUT", versions)
    versions.clear()
