"""A MinIO of the run's own for the archive, and the harm that can come to its objects."""
import re
import secrets
import subprocess
import time

from machines import LOAD, address, environment

URL = f"http://{address(LOAD)}:9000/archive"

# versions has what a bucket's versions would: the objects that were lost or damaged, to be put back.
versions: dict[str, bytes] = {}
snapshot: dict[str, bytes] = {}


def request(method: str, path: str, body: bytes = b"") -> bytes:
    command = ["curl", "-sSf", "-X", method, "--aws-sigv4", "aws:amz:us-east-1:s3", "--data-binary", "@-",
               "--user", f"audit:{environment['AWS_SECRET_ACCESS_KEY']}", "--noproxy", "*",
               "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-H", "content-type: application/octet-stream"]
    return subprocess.check_output([*command, URL + path], input=body)


def serve(minio: str) -> subprocess.Popen[bytes]:
    secret = secrets.token_hex(16)
    environment.update(AWS_ACCESS_KEY_ID="audit", AWS_SECRET_ACCESS_KEY=secret, AWS_REGION="us-east-1")
    env = {"MINIO_ROOT_USER": "audit", "MINIO_ROOT_PASSWORD": secret, "MINIO_UPDATE": "off", "MINIO_BROWSER": "off",
           "HOME": "."}
    with open("minio.log", "w") as log:
        server = subprocess.Popen([minio, "server", "--address", f"{address(LOAD)}:9000", "archive"],
                                  env=env, stdout=log, stderr=log)
    ready = ["curl", "-sf", "--noproxy", "*", f"http://{address(LOAD)}:9000/minio/health/cluster"]
    while server.poll() is None and subprocess.call(ready):
        time.sleep(0.1)
    request("PUT", "")
    return server


def keys() -> list[str]:
    listing = request("GET", "?list-type=2").decode()
    assert "<IsTruncated>false" in listing
    return re.findall("<Key>(.*?)</Key>", listing)


def objects() -> dict[str, bytes]:
    """Nodes meanwhile delete the recovery files that a later checkpoint outdates. Nothing else may vanish."""
    found = {}
    for key in keys():
        try:
            found[key] = request("GET", f"/{key}")
        except subprocess.CalledProcessError:
            if ".recovery/" not in key or key in keys():
                raise
    return found


def back_up_bucket() -> None:
    snapshot.update(objects())


def rewind_bucket(for_good: bool) -> None:
    """Puts the bucket back to its snapshot, which is empty if none was taken."""
    changed = {key: body for key, body in objects().items() if snapshot.get(key) != body}
    for key in changed:
        request(*(("PUT", f"/{key}", snapshot[key]) if key in snapshot else ("DELETE", f"/{key}", b"")))
    print("   objects rewound:", len(changed), flush=True)
    assert changed, "nothing had been archived"
    if not for_good:
        versions.update(changed)


def damage_bucket() -> None:
    """Gives every other object its neighbour's contents, and flips a bit in each of the rest."""
    versions.update(objects())
    bodies = list(versions.values())
    for n, (key, body) in enumerate(versions.items()):
        flipped = bytearray(body)
        flipped[len(body) // 2] ^= 1
        request("PUT", f"/{key}", bodies[n - 1] if n % 2 else bytes(flipped))
    print("   objects damaged:", len(versions), flush=True)


def mend_bucket() -> None:
    while versions:
        key, body = versions.popitem()
        request("PUT", f"/{key}", body)
