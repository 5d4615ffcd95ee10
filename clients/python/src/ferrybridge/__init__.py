"""A client of `ferry wallet serve`."""

from .amounts import coins, units
from .calls import Client
from .errors import KeyReused, ServiceError, Unavailable
from .models import (
    Cause,
    Entry,
    Order,
    Part,
    Payout,
    PayoutState,
    Statement,
    Status,
    Stray,
    StrayReason,
)

__all__ = [
    "Cause",
    "Client",
    "Entry",
    "KeyReused",
    "Order",
    "Part",
    "Payout",
    "PayoutState",
    "ServiceError",
    "Statement",
    "Status",
    "Stray",
    "StrayReason",
    "Unavailable",
    "coins",
    "units",
]
