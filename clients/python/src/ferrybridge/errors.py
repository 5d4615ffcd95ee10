"""Why a call failed."""


class ServiceError(Exception):
    """The service refused a call. `code` is as in its OpenAPI document."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return self.message


class KeyReused(ServiceError):
    """An idempotency key names another payout or invoice."""


class Unavailable(ServiceError):
    """No answer came in time. A payout may have been recorded, so call again with the same key."""
