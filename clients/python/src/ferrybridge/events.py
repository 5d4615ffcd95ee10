"""Reading what the service posts to a webhook, which it signs as Standard Webhooks says."""

import base64
import hmac
import json
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass

from .models import Deposit, Entry, Invoice, Json, Payout

# An older signature may be a recording.
_AGE_MAX_S = 300

Data = Entry | Invoice | Deposit | Payout
_READERS: dict[str, Callable[[Json], Data]] = {
    "entry": Entry.from_json,
    "invoice": Invoice.from_json,
    "deposit": Deposit.from_json,
    "payout": Payout.from_json,
}


class BadEvent(ValueError):
    """The service didn't sign that call, or not lately."""


@dataclass(frozen=True)
class Event:
    """It may come again, from any copy of the service, and then has the same `id`."""

    id: str
    type: str
    data: Data


def read_event(secret: str, headers: Mapping[str, str], body: bytes) -> Event:
    """The event in a call, given the text of the service's secret file and the body's exact bytes."""
    named = {name.lower(): value for name, value in headers.items()}
    event_id, sent_s, signatures = (named.get(f"webhook-{name}", "") for name in ("id", "timestamp", "signature"))
    signed = f"{event_id}.{sent_s}.".encode() + body
    keys = (base64.b64decode(word.removeprefix("whsec_")) for word in secret.split())
    expected = [b"v1," + base64.b64encode(hmac.digest(key, signed, "sha256")) for key in keys]
    if not any(hmac.compare_digest(own, given) for own in expected for given in signatures.encode().split()):
        raise BadEvent("that event has no good signature")
    if abs(time.time() - int(sent_s)) > _AGE_MAX_S:
        raise BadEvent("that event's signature is too old, or one machine's clock is wrong")
    event = json.loads(body)
    return Event(event_id, event["type"], _READERS[event["type"].partition(".")[0]](event["data"]))
