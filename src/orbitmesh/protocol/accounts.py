"""The accounts that a station serves: one per API key, with its name and its limits."""

import msgspec


class Account(msgspec.Struct, frozen=True, array_like=True):
    name: str
    """Usage is saved under the name, so it continues when the key is replaced."""
    weight: float = 1.0
    max_streams: int | None = None
    tokens_per_day: int | None = None
    allow_priority: bool = False


DEFAULT_ACCOUNT = Account("default", allow_priority=True)


class AccountTable:
    """Shared by the parts of one station. Its host replaces accounts when the keys change."""

    def __init__(self, accounts: dict[str, Account] | None = None) -> None:
        self.accounts = accounts
        """By scope. None means that no API key is required."""
        self.daily_token_counts: dict[str, int] | None = None
        """By account name, the tokens of the current UTC day, or None until the store has returned them."""

    def find_account(self, scope: str) -> Account | None:
        return DEFAULT_ACCOUNT if self.accounts is None else self.accounts.get(scope)

    def get_limits(self, scope: str) -> Account:
        """A removed key has the default limits while its streams end."""
        return self.find_account(scope) or DEFAULT_ACCOUNT

    def has_daily_limits(self) -> bool:
        return any(account.tokens_per_day is not None for account in (self.accounts or {}).values())
