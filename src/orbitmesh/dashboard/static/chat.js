// The chat box. Every token of a reply is an element that shows its route when clicked.

import { createElement, getElement } from "./dom.js";
import { postJson, readChunks } from "./http.js";

export class ChatBox {
  #messages = [];
  #request = null;
  #log = getElement("chat-log");

  constructor(stations, showToken) {
    this.showToken = showToken;
    getElement("chat-station").append(...stations.map(({ name }, index) => new Option(name, index)));
    getElement("chat-form").addEventListener("submit", (event) => {
      event.preventDefault();
      const input = getElement("chat-input");
      if (this.#request) {
        this.#request.abort();
      } else if (input.value) {
        this.#sendMessage(input.value);
        input.value = "";
      }
    });
    getElement("chat-clear").addEventListener("click", () => {
      this.#request?.abort();
      this.#messages = [];
      this.#log.replaceChildren();
    });
  }

  async #sendMessage(content) {
    const messages = this.#messages;
    const question = { role: "user", content };
    const body = {
      station: Number(getElement("chat-station").value),
      max_tokens: Number(getElement("chat-max-tokens").value),
      messages: [...messages, question],
    };
    this.#appendParagraph("user", content);
    const reply = this.#appendParagraph("assistant");
    this.#setRequest(new AbortController());
    try {
      for await (const chunk of readChunks(await postJson("/dashboard/chat", body, this.#request.signal))) {
        if (chunk.trace) this.#appendToken(reply, chunk);
      }
    } catch (error) {
      if (error.name !== "AbortError") this.#appendParagraph("error", error.message);
    }
    this.#setRequest(null);
    if (reply.hasChildNodes()) messages.push(question, { role: "assistant", content: reply.textContent });
    else reply.remove();
  }

  #appendToken(reply, chunk) {
    const element = createElement("span", {}, chunk.choices[0].delta.content);
    const selectToken = () => {
      this.#log.querySelector(".selected")?.classList.remove("selected");
      element.classList.add("selected");
      this.showToken(chunk);
    };
    element.addEventListener("click", selectToken);
    reply.append(element);
    selectToken();
    this.#log.scrollTop = this.#log.scrollHeight;
  }

  #appendParagraph(className, ...children) {
    const paragraph = this.#log.appendChild(createElement("p", { className }, ...children));
    this.#log.scrollTop = this.#log.scrollHeight;
    return paragraph;
  }

  #setRequest(request) {
    this.#request = request;
    getElement("chat-submit").textContent = request ? "Stop" : "Send";
  }
}
