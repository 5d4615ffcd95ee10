"""JSON over HTTP, repeated until the service answers."""

import json
import ssl
import time
from contextlib import closing
from http import HTTPStatus
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from urllib.parse import urlencode, urlsplit

from .errors import KeyReused, ServiceError, Unavailable
from .models import Json

# Longer than the service waits for Quay, or holds a call that asks it to wait.
_TIMEOUT_S = 120
_PAUSE_MIN_S = 0.05
_PAUSE_MAX_S = 1.0


class Transport:
    """It uses no proxy and follows no redirect, so the token goes only to `url`."""

    def __init__(self, url: str, token: str, patience_s: float, tls: ssl.SSLContext | None) -> None:
        self._url = urlsplit(url)
        if self._url.scheme not in ("http", "https"):
            raise ValueError(f"{url!r} must begin with http:// or https://")
        self._headers = {"Authorization": f"Bearer {token.strip()}", "Content-Type": "application/json"}
        self._patience_s = patience_s
        self._tls = tls

    def call(self, path: str, query: Json | None = None, body: Json | None = None) -> Json:
        given = {name: value for name, value in (query or {}).items() if value is not None}
        target = f"{self._url.path.rstrip('/')}{path}?{urlencode(given)}"
        deadline, pause_s = time.monotonic() + self._patience_s, _PAUSE_MIN_S
        may_have_arrived = False
        while True:
            try:
                return self._attempt(target, body)
            except Unavailable:
                if time.monotonic() + pause_s > deadline:
                    raise
                may_have_arrived = body is not None
            except ServiceError as refusal:
                # `invalid` judges the call alone, so an earlier attempt would have had the same answer.
                if may_have_arrived and refusal.code != "invalid":
                    message = f"an attempt had no answer, and the next was refused: {refusal}"
                    raise Unavailable(refusal.code, message) from refusal
                raise
            time.sleep(pause_s)
            pause_s = min(2 * pause_s, _PAUSE_MAX_S)

    def _connect(self) -> HTTPConnection:
        if self._url.scheme == "https":
            return HTTPSConnection(self._url.netloc, timeout=_TIMEOUT_S, context=self._tls)
        return HTTPConnection(self._url.netloc, timeout=_TIMEOUT_S)

    def _attempt(self, target: str, body: Json | None) -> Json:
        method, data = ("GET", None) if body is None else ("POST", json.dumps(body).encode())
        with closing(self._connect()) as connection:
            try:
                connection.request(method, target, data, self._headers)
                response = connection.getresponse()
                status, text = response.status, response.read().decode(errors="replace")
            except ssl.SSLCertVerificationError:
                raise
            except (OSError, HTTPException) as error:
                raise Unavailable("unavailable", f"{self._url.netloc} doesn't answer: {error}") from error
        if status != HTTPStatus.OK:
            raise _refusal(status, text)
        answer: Json = json.loads(text)
        return answer


def _refusal(status: int, text: str) -> ServiceError:
    try:
        problem = json.loads(text)
        code, message = problem["code"], problem["message"]
    except (ValueError, KeyError, TypeError):
        code, message = "http", f"status {status}: {text[:200]}"
    if status in (HTTPStatus.REQUEST_TIMEOUT, HTTPStatus.TOO_MANY_REQUESTS) or status >= 500:
        return Unavailable(code, message)
    return KeyReused(code, message) if code == "key_reused" else ServiceError(code, message)
