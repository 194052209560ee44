# A proxy's own 404 ended a reply

**Found by** the independent check of the fix of bug 103. The gateway and `chat` gave up at a proxy's 403 or 404 page, although other stations worked. The error was explicit.

**Cause.** That fix checked the origin of successes only. Any 4xx counted as a station's permanent refusal.

**Fix.** A 4xx without a station's error code is a broken connection. The exceptions are 400, 413, 414 and 431, which describe the request, and a response to `HEAD`, which has no body.

The first version took any JSON `error.code` for a station's, so a proxy's `{"error": {"code": "NOT_FOUND"}}` still ended the reply. The code must now be one that stations send with that status.

**Test.** The cases `no route` and `json error` in `tests/clients/test_proxy_responses.py`. The reproduction script `api-proxy-4xx-ends-stream` exits 0, also with `--first` and `--chat`.

**Cost.** With only wrong URLs, or a proxy that wants its own credentials, a client now fails after its retry timeout instead of at once.
