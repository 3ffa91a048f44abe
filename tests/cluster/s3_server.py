"""moto's S3 on loopback, which checks signatures by botocore's rules, and can be made to fail.

Run it only in a network namespace of its own. It works in the current directory: `faults` has lines
of METHOD PATTERN KIND TIMES, and `requests` gets a line for each request.
"""

import base64
import hashlib
import logging
import re
import threading
import time
from pathlib import Path

from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from moto.moto_server.werkzeug_app import create_backend_app
from werkzeug.serving import make_server
from werkzeug.wrappers import Request, Response

PORT, SECRET, REGION = 9000, "dummy-secret", "us-east-1"
moto, lock, spent = create_backend_app("s3"), threading.Lock(), {}


def error(code: str, status: int, **headers: str) -> Response:
    return Response(f"<Error><Code>{code}</Code></Error>", status, headers)


def refusal(request: Request, target: str) -> Response | None:
    pattern = r"Credential=\w+/\d+/([\w-]+)/.*SignedHeaders=(.*), Signature=(\w+)"
    if not (found := re.search(pattern, request.headers.get("Authorization", ""))):
        return error("AccessDenied", 403)
    if found[1] != REGION:
        return error("AuthorizationHeaderMalformed", 400, **{"x-amz-bucket-region": REGION})
    headers = {name: request.headers[name] for name in found[2].split(";")}
    if {name.lower() for name in request.headers.keys() if name.startswith("X-Amz-")} - {*headers}:  # noqa: SIM118
        return error("AccessDenied", 403)
    signed = AWSRequest(request.method, f"http://{request.host}{target}", headers)
    signed.context["timestamp"] = request.headers["X-Amz-Date"]
    signer = S3SigV4Auth(Credentials("dummy", SECRET), "s3", REGION)
    text = signer.string_to_sign(signed, signer.canonical_request(signed))
    return (
        None if signer.signature(text, signed) == found[3] else error("SignatureDoesNotMatch", 403)
    )


def take_fault(method: str, target: str) -> str:
    for line in Path("faults").read_text().splitlines():
        wanted, pattern, kind, times = line.split()
        if wanted == method and re.search(pattern, target) and spent.get(line, 0) < int(times):
            spent[line] = spent.get(line, 0) + 1
            return kind
    return ""


def cut_short(body: bytes):
    yield body[: len(body) // 2]


def refusal_of_write(request: Request, body: bytes, fault: str) -> Response | None:
    if fault == "unconditional" and "If-None-Match" in request.headers:
        return error("NotImplemented", 501)
    digest = base64.b64encode(hashlib.md5(body).digest()).decode()
    if request.headers.get("Content-MD5", digest) != digest:
        return error("BadDigest", 400)
    if fault == "locked" and "Content-MD5" not in request.headers:
        return error("InvalidRequest", 400)
    return None


def slowly(body: bytes):
    for _ in range(14):
        yield b" "
        time.sleep(5)
    yield body


def spoil(answer, fault: str) -> Response:
    """Other servers' ways, and what a network can do to an answer."""
    data = answer.data
    left_out = {"no-length": "Content-Length", "no-etag": "ETag"}.get(fault, "")
    if fault == "other-root":
        data = data.replace(b"UploadResult", b"Upload")
    if fault == "no-etag":
        data = re.sub(rb"<ETag>.*?</ETag>", b"", data)
    if fault == "half":
        data = data[: len(data) // 2]
    if data != answer.data or fault == "slow":
        answer.headers.remove("Content-Length")
    kept = [(name, it) for name, it in answer.headers if name not in ("Date", "Server")]
    kept = [(name, it) for name, it in kept if name.lower() != left_out.lower()]
    parts = {"cut": cut_short, "slow": slowly}.get(fault, lambda whole: [whole])(data)
    response = Response(parts, answer.status, kept, direct_passthrough=True)
    response.automatically_set_content_length = False
    return response


@Request.application
def serve(request: Request) -> Response:
    target, body = request.environ["RAW_URI"], request.get_data()
    with lock:
        with open("requests", "a") as log:
            print(request.method, target, request.headers.get("Range", ""), file=log)
        fault = take_fault(request.method, target)
    if fault == "damaged":
        body = body[:-1] + bytes([body[-1] ^ 1])
    if refused := refusal(request, target) or refusal_of_write(request, body, fault):
        return refused
    if fault in ("directory", "blank"):
        return Response(b"" if fault == "directory" else b"  ")
    if fault == "hang":
        time.sleep(600)
    while fault == "held" and not Path("go-on").exists():
        time.sleep(0.01)
    failures = {"busy": ("SlowDown", 503), "late": ("InternalError", 200), "denied": ("No", 403)}
    failures |= {"aborted": ("OperationAborted", 409), "unavailable": ("ServiceUnavailable", 200)}
    failures |= {"gone": ("NoSuchUpload", 404)}
    if fault in failures:
        return error(*failures[fault])
    if fault == "flattened":
        target = target.rstrip("/")
    hidden = {"whole": "Range", "replaced-unchecked": "If-Match", "heedless": "If-None-Match"}
    hidden = hidden.get(fault)
    headers = [(name, value) for name, value in request.headers if name != hidden]
    with lock:
        client = moto.test_client()
        if fault.startswith("replaced"):
            same = [(name, request.headers[name]) for name in ("Host", "Authorization")]
            size = client.head(target, headers=same).content_length
            client.put(target, headers=same, data=b"N" * size)
        answer = client.open(target, method=request.method, headers=headers, data=body)
    return error("InternalError", 500) if fault == "lost" else spoil(answer, fault)


if __name__ == "__main__":
    logging.getLogger("werkzeug").setLevel(logging.ERROR)
    server = make_server("127.0.0.1", PORT, serve, threaded=True)
    print("ready", flush=True)
    server.serve_forever()
