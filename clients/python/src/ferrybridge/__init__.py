"""A client of `ferry wallet serve`."""

from .amounts import coins, units
from .calls import Client
from .errors import KeyReused, ServiceError, Unavailable
from .events import BadEvent, Event, read_event
from .models import (
    Cause,
    Created,
    Deposit,
    DepositRefund,
    DepositState,
    Entry,
    Invoice,
    InvoiceLink,
    InvoiceState,
    Ledger,
    Order,
    Part,
    Payment,
    Payout,
    PayoutState,
    Quote,
    Stage,
    Statement,
    Status,
)

__all__ = [
    "BadEvent",
    "Cause",
    "Client",
    "Created",
    "Deposit",
    "DepositRefund",
    "DepositState",
    "Entry",
    "Event",
    "Invoice",
    "InvoiceLink",
    "InvoiceState",
    "KeyReused",
    "Ledger",
    "Order",
    "Part",
    "Payment",
    "Payout",
    "PayoutState",
    "Quote",
    "ServiceError",
    "Stage",
    "Statement",
    "Status",
    "Unavailable",
    "coins",
    "read_event",
    "units",
]
