// The chat box. Every token of a reply is an element that shows its route when it is selected.

import { createElement, formatCount, getElement } from "./dom.js";
import { readChunks, sendJson } from "./http.js";

const SCROLL_TOLERANCE = 4;

export class ChatBox {
  streamId = null;
  #messages = [];
  #request = null;
  #isTokenPinned = false;
  /** The chunk of each token's element. */
  #tokens = new WeakMap();
  /** Whether the log stays scrolled to its end. */
  #isFollowing = true;
  #previousScrollTop = 0;
  #log = getElement("chat-log");
  #input = getElement("chat-input");
  #stationSelect = getElement("chat-station");

  constructor(cluster, showToken) {
    Object.assign(this, { cluster, showToken });
    const labels = cluster.labels.slice(cluster.satelliteCount, cluster.drawnNodeCount);
    this.#stationSelect.append(...labels.map((label, index) => new Option(label, index)));
    this.#input.form.addEventListener("submit", (event) => {
      event.preventDefault();
      if (!this.#request && this.#input.value.trim()) this.#sendMessage(this.#input.value);
    });
    this.#input.addEventListener("keydown", (event) => {
      if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
      event.preventDefault();
      this.#input.form.requestSubmit();
    });
    this.#log.addEventListener("keydown", (event) => this.#handleLogKey(event));
    this.#log.addEventListener("scroll", () => this.#trackScrolling());
    new ResizeObserver(() => this.#updateLog()).observe(this.#log);
    getElement("chat-stop").addEventListener("click", () => this.#request.abort());
    getElement("chat-clear").addEventListener("click", () => {
      this.#request?.abort();
      this.#messages = [];
      this.#log.replaceChildren();
      this.showToken(null);
    });
    this.#setRequest(null);
  }

  async #sendMessage(content) {
    const question = { role: "user", content };
    const body = {
      station: Number(this.#stationSelect.value),
      max_tokens: Number(getElement("chat-max-tokens").value),
      messages: [...this.#messages, question],
    };
    this.#input.value = "";
    this.#isTokenPinned = false;
    this.#log.scrollTop = this.#log.scrollHeight;
    this.#appendParagraph("user", content);
    const reply = this.#appendParagraph("assistant");
    this.#setRequest(new AbortController());
    try {
      await this.#readReply(body, reply);
    } catch (error) {
      if (error.name !== "AbortError") this.#appendParagraph("error", error.message);
      else if (reply.isConnected) this.#appendParagraph("muted", "Stopped.");
    }
    this.#setRequest(null);
    if (!reply.isConnected) return; // The conversation was cleared.
    if (reply.hasChildNodes()) {
      this.#messages.push(question, { role: "assistant", content: reply.textContent });
    } else {
      reply.remove();
      this.#input.value ||= content;
    }
  }

  async #readReply(body, reply) {
    const { labels, layout, satelliteCount } = this.cluster;
    let station = satelliteCount + body.station;
    /** The first failure since the last token, and the paragraph that reports it. */
    let failure = null;
    for await (const chunk of readChunks(await sendJson("POST", "/dashboard/chat", body, this.#request.signal))) {
      if (chunk.failover) {
        failure ??= { text: `${labels[station]}: ${chunk.failover}`, paragraph: this.#appendParagraph("muted") };
        station = satelliteCount + ((station - satelliteCount + 1) % layout.stations.length);
      }
      if (failure) {
        const action = chunk.failover ? "Trying" : `Continued from token ${chunk.sequence_number} at`;
        this.#updateLog(() => (failure.paragraph.textContent = `${failure.text} ${action} ${labels[station]}.`));
      }
      if (chunk.failover) continue;
      failure = null;
      this.streamId = chunk.id;
      if (chunk.trace) this.#appendToken(reply, { ...chunk, station });
      const reason = chunk.choices[0].finish_reason;
      if (reason === "length") {
        this.#appendParagraph("muted", `The reply ends at its limit of ${formatCount(reply.children.length, "token")}.`);
      } else if (reason && reason !== "stop") {
        this.#appendParagraph("muted", `The reply ends with finish_reason "${reason}".`);
      }
    }
  }

  #appendToken(reply, token) {
    const element = createElement("span", {}, token.choices[0].delta.content ?? "");
    this.#tokens.set(element, token);
    element.addEventListener("click", () => {
      this.#isTokenPinned = !(this.#isTokenPinned && element.ariaCurrent);
      this.#selectToken(element);
    });
    this.#updateLog(() => reply.append(element));
    if (!this.#isTokenPinned) this.#selectToken(element);
  }

  #selectToken(element) {
    this.#log.querySelector("[aria-current]")?.removeAttribute("aria-current");
    element.ariaCurrent = "true";
    this.showToken(this.#tokens.get(element));
  }

  #handleLogKey(event) {
    const elements = [...this.#log.querySelectorAll("span")];
    const [index, lastIndex] = [elements.findIndex((element) => element.ariaCurrent), elements.length - 1];
    const indexes = { ArrowLeft: index - 1, ArrowRight: index + 1, Home: 0, End: lastIndex, Escape: lastIndex };
    const element = elements[Math.min(Math.max(indexes[event.key], 0), lastIndex)];
    if (!element || event.ctrlKey || event.metaKey || event.altKey || event.shiftKey) return;
    event.preventDefault();
    this.#isTokenPinned = event.key !== "Escape";
    this.#selectToken(element);
    if (this.#isTokenPinned) element.scrollIntoView({ block: "nearest" });
    else this.#log.scrollTop = this.#log.scrollHeight;
  }

  #appendParagraph(className, ...children) {
    const paragraph = createElement("p", { className }, ...children);
    this.#updateLog(() => this.#log.append(paragraph));
    return paragraph;
  }

  /** Scrolls to the end after changeContent, unless the reader has scrolled up. */
  #updateLog(changeContent) {
    this.#trackScrolling();
    changeContent?.();
    if (this.#isFollowing) this.#log.scrollTop = this.#log.scrollHeight;
    this.#previousScrollTop = this.#log.scrollTop;
  }

  /** A log that shrinks is no longer at its end either, but keeps its scrollTop. */
  #trackScrolling() {
    const { scrollHeight, scrollTop, clientHeight } = this.#log;
    if (scrollHeight - scrollTop - clientHeight <= SCROLL_TOLERANCE) this.#isFollowing = true;
    else if (scrollTop < this.#previousScrollTop) this.#isFollowing = false;
    this.#previousScrollTop = scrollTop;
  }

  #setRequest(request) {
    this.#request = request;
    getElement("chat-submit").disabled = Boolean(request);
    getElement("chat-stop").disabled = !request;
  }
}
