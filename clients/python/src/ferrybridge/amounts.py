"""Exact conversions between coins and units."""

from decimal import Decimal
from fractions import Fraction

_DECIMALS = 8


def units(amount: str | int | Decimal) -> int:
    """The units in a number of coins. It raises ValueError rather than round."""
    exact: Fraction = Fraction(amount) * 10**_DECIMALS
    if exact.denominator != 1:
        raise ValueError(f"{amount!r} is not a whole number of units; give text such as '0.25'")
    return exact.numerator


def coins(amount: int) -> Decimal:
    """The coins in a number of units."""
    return Decimal(f"{amount}E-{_DECIMALS}")
