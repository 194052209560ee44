// Requests to the admin API.

const REQUEST_TIMEOUT_MS = 10000;

async function sendRequest(path, options) {
  const response = await fetch(path, options);
  if (!response.ok) {
    const { detail } = await response.json().catch(() => ({ detail: `${path} returned status ${response.status}` }));
    throw new Error(typeof detail === "string" ? detail : JSON.stringify(detail));
  }
  return response;
}

export async function fetchJson(path) {
  return (await sendRequest(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) })).json();
}

export function sendJson(method, path, body, signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS)) {
  const headers = { "Content-Type": "application/json" };
  return sendRequest(path, { method, headers, body: JSON.stringify(body), signal });
}

/** Yields the chunks of a completion. Throws on an error event, or if [DONE] never arrives. */
export async function* readChunks(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let partialEvent = "";
  for (let result = await reader.read(); !result.done; result = await reader.read()) {
    const events = (partialEvent + result.value).split("\n\n");
    partialEvent = events.pop();
    for (const event of events.filter((text) => text.startsWith("data: "))) {
      if (event === "data: [DONE]") return;
      const chunk = JSON.parse(event.slice("data: ".length));
      if (chunk.error) throw new Error(chunk.error.message);
      yield chunk;
    }
  }
  throw new Error("The connection closed before the end of the reply.");
}
