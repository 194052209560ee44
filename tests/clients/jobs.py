"""The usual job of each client library, with its default settings.

Usage: python jobs.py NAME STATION_URL TOKENIZER_DIRECTORY, in an empty working directory.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

MODEL = "granite"
QUESTION = "What is the capital of France? Answer in one sentence."
MESSAGES = [{"role": "user", "content": QUESTION}]
WEATHER_QUESTION = "What is the weather in Oslo?"
EXTRACTION_PROMPT = "Extract the city and the country: The 2012 Olympics were held in London, England."
OFFLINE_ENVIRONMENT = {
    "DO_NOT_TRACK": "1",
    "HF_DATASETS_OFFLINE": "1",
    "HF_HUB_DISABLE_TELEMETRY": "1",
    "HF_HUB_OFFLINE": "1",
    "LANGSMITH_TRACING": "false",
    "LITELLM_LOCAL_ANTHROPIC_BETA_HEADERS": "True",
    "LITELLM_LOCAL_MODEL_COST_MAP": "True",
    "OPENAI_AGENTS_DISABLE_TRACING": "1",
    "OTEL_SDK_DISABLED": "true",
}
requested_cities = []


def get_weather(city: str) -> str:
    """Get the current weather in a city."""
    requested_cities.append(city)
    return f"It is snowing in {city}, at -7 degrees Celsius."


def create_location_type():
    from pydantic import BaseModel

    class Location(BaseModel):
        city: str
        country: str

    return Location


def run_openai(url, tokenizer_directory):
    from openai import OpenAI

    client, location_type = OpenAI(_strict_response_validation=True), create_location_type()
    chunks = client.chat.completions.create(model=MODEL, messages=MESSAGES, stream=True)
    assert "Paris" in "".join(chunk.choices[0].delta.content for chunk in chunks)
    with client.responses.stream(model=MODEL, input=QUESTION) as stream:
        assert "Paris" in stream.get_final_response().output_text
    response = client.responses.parse(model=MODEL, input=EXTRACTION_PROMPT, text_format=location_type)
    assert response.output_parsed.city == "London", response
    parameters = {"type": "object", "properties": {"city": {"type": "string"}}, "required": ["city"]}
    function = {"name": "get_weather", "description": get_weather.__doc__, "parameters": parameters}
    messages, tools = (
        [{"role": "user", "content": WEATHER_QUESTION}],
        [{"type": "function", "function": function}],
    )
    message = client.chat.completions.create(model=MODEL, messages=messages, tools=tools).choices[0].message
    assert message.tool_calls, message
    result = get_weather(**json.loads(message.tool_calls[0].function.arguments))
    messages += [message, {"role": "tool", "tool_call_id": message.tool_calls[0].id, "content": result}]
    message = client.chat.completions.create(model=MODEL, messages=messages, tools=tools).choices[0].message
    assert "snow" in (message.content or ""), message


def run_langchain(url, tokenizer_directory):
    from langchain_openai import ChatOpenAI, OpenAI

    chat_model = ChatOpenAI(model=MODEL)
    assert "Paris" in "".join(chunk.content for chunk in chat_model.stream(QUESTION))
    assert (
        chat_model.with_structured_output(create_location_type()).invoke(EXTRACTION_PROMPT).city == "London"
    )
    message = chat_model.bind_tools([get_weather]).invoke(WEATHER_QUESTION)
    assert [call["args"] for call in message.tool_calls] == [{"city": "Oslo"}], message
    # This class samples with no seed, so only the presence of text is certain.
    texts = OpenAI(model=MODEL).batch(["The capital of France is", "The capital of Norway is"])
    assert len(texts) == 2 and all(texts), texts


def run_llama_index(url, tokenizer_directory):
    from llama_index.core.llms import ChatMessage
    from llama_index.llms.openai_like import OpenAILike

    options = {"model": MODEL, "api_base": url + "/v1"}
    assert OpenAILike(**options).complete("The capital of France is").text
    chat_model = OpenAILike(**options, is_chat_model=True)
    *_, response = chat_model.stream_chat([ChatMessage(role="user", content=QUESTION)])
    assert "Paris" in response.message.content, response


def run_litellm(url, tokenizer_directory):
    import litellm

    options = {"model": f"openai/{MODEL}", "api_base": url + "/v1"}
    assert "Paris" in litellm.completion(**options, messages=MESSAGES).choices[0].message.content
    chunks = litellm.completion(**options, messages=MESSAGES, stream=True)
    assert "Paris" in "".join(chunk.choices[0].delta.content or "" for chunk in chunks)
    assert "Paris" in litellm.responses(**options, input=QUESTION).output[0].content[0].text


def run_pydantic_ai(url, tokenizer_directory):
    from pydantic_ai import Agent

    for provider in ("openai", "openai-chat"):
        result = Agent(f"{provider}:{MODEL}", output_type=create_location_type()).run_sync(EXTRACTION_PROMPT)
        assert result.output.city == "London", result


def run_openai_agents(url, tokenizer_directory):
    from agents import Agent, Runner, function_tool

    for instructions in (None, "You are a helpful assistant."):
        requested_cities.clear()
        agent = Agent("Assistant", model=MODEL, instructions=instructions, tools=[function_tool(get_weather)])
        result = Runner.run_sync(agent, WEATHER_QUESTION)
        assert requested_cities == ["Oslo"] and "snow" in result.final_output, result.to_input_list()


def run_lm_eval(url, tokenizer_directory):
    import lm_eval
    from lm_eval.tasks import TaskManager

    cities = ["Paris", "Tokyo", "Rome"]
    rows = [{"country": name, "label": index} for index, name in enumerate(["France", "Japan", "Italy"])]
    Path("capitals.jsonl").write_text("\n".join(map(json.dumps, rows)))
    task = {
        "task": "capitals",
        "dataset_path": "json",
        "dataset_kwargs": {"data_files": {"test": "capitals.jsonl"}, "cache_dir": "cache"},
        "test_split": "test",
        "output_type": "multiple_choice",
        "doc_to_text": "The capital of {{country}} is",
        "doc_to_choice": cities,
        "doc_to_target": "label",
        "metric_list": [{"metric": "acc"}],
    }
    arguments = {"model": MODEL, "base_url": url + "/v1/completions", "tokenizer": tokenizer_directory}
    manager = TaskManager(include_defaults=False)
    report = lm_eval.simple_evaluate("local-completions", arguments, tasks=[task], task_manager=manager)
    assert report["results"]["capitals"]["acc,none"] == 1, report["results"]


def run_guidellm(url, tokenizer_directory):
    command = [sys.executable, "-m", "guidellm", "run", "--backend", f"kind=openai_http,target={url}"]
    command += ["--tokenizer", f"kind=huggingface_auto,model={tokenizer_directory}"]
    command += ["--data", "kind=synthetic_text,prompt_tokens=16,output_tokens=8"]
    command += ["--profile", "kind=synchronous", "--constraint", "kind=max_requests,count=3"]
    subprocess.run([*command, "--output", "kind=json,path=report.json", "--disable-progress"], check=True)
    requests = json.loads(Path("report.json").read_text())["benchmarks"][0]["requests"]
    assert [request["output_tokens"] for request in requests["successful"]] == [8] * 3, requests
    assert not requests["errored"]


JOBS = {name.removeprefix("run_"): job for name, job in dict(globals()).items() if name.startswith("run_")}

if __name__ == "__main__":
    name, url, tokenizer_directory = sys.argv[1:]
    os.environ |= OFFLINE_ENVIRONMENT | {"OPENAI_API_KEY": "unused"}
    os.environ |= dict.fromkeys(["OPENAI_BASE_URL", "OPENAI_API_BASE"], url + "/v1")
    JOBS[name](url, tokenizer_directory)
