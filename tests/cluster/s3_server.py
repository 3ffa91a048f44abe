"""moto's S3 on loopback, which checks signatures by botocore's rules, and can be made to fail.

Run it only in a network namespace of its own. It works in the current directory: `faults` has lines
of METHOD PATTERN KIND TIMES, and `requests` gets a line for each request.
"""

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


@Request.application
def serve(request: Request) -> Response:
    target, body = request.environ["RAW_URI"], request.get_data()
    with lock:
        with open("requests", "a") as log:
            print(request.method, target, request.headers.get("Range", ""), file=log)
        fault = take_fault(request.method, target)
    if refused := refusal(request, target):
        return refused
    if fault == "hang":
        time.sleep(600)
    while fault == "held" and not Path("go-on").exists():
        time.sleep(0.01)
    failures = {"busy": ("SlowDown", 503), "late": ("InternalError", 200), "denied": ("No", 403)}
    if fault in failures:
        return error(*failures[fault])
    hidden = {"whole": "Range", "replaced-unchecked": "If-Match"}.get(fault)
    headers = [(name, value) for name, value in request.headers if name != hidden]
    with lock:
        client = moto.test_client()
        if fault.startswith("replaced"):
            same = [(name, request.headers[name]) for name in ("Host", "Authorization")]
            size = client.head(target, headers=same).content_length
            client.put(target, headers=same, data=b"N" * size)
        answer = client.open(target, method=request.method, headers=headers, data=body)
    data = cut_short(answer.data) if fault == "cut" else [answer.data]
    kept = [(name, value) for name, value in answer.headers if name not in ("Date", "Server")]
    response = Response(data, answer.status, kept, direct_passthrough=True)
    response.automatically_set_content_length = False
    return response


if __name__ == "__main__":
    logging.getLogger("werkzeug").setLevel(logging.ERROR)
    server = make_server("127.0.0.1", PORT, serve, threaded=True)
    print("ready", flush=True)
    server.serve_forever()
