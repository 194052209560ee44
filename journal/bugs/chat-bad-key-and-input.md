# `chat` misreported a key with a newline, and crashed on invalid UTF-8

**Found by** a tester's reading of the code, and reproduced by the tests.

**Causes.** aiohttp raises `ValueError` for such a header inside the connection's task, so the request ended by its timeout as a silent station. Standard input was decoded without a handler.

**Fix.** `--api-key` of every client command refuses a character that no header can hold. `chat` reports an undecodable line, skips it, keeps the conversation and exits with 1.
Replacing the bytes would have sent other text than the user wrote. A reply's character that the terminal's encoding lacks is printed as `?`.

**Tests.** `tests/clients/test_chat.py`.
