"""Small checkpoints whose chat templates have reasoning."""

from orbitmesh.model.checkpoint.loading import load_checkpoint
from tests.support.byte_fallback import create_byte_fallback_model

TURNS = (
    "{% for m in messages %}<|turn|>{{ m.role }}\n"
    "{% if m.reasoning_content %}<think>{{ m.reasoning_content }}</think>{% endif %}"
    "{{ m.content }}{{ eos_token }}{% endfor %}"
)
GENERATION_PROMPTS = {
    "switch": "{% if enable_thinking is false %}<think></think>{% endif %}",
    "off_by_default": "{% if thinking %}<think>\n{% endif %}",
    "always_open": "<think>\n",
    "no_switch": "",
}


def load_reasoning_model(source_directory, directory, kind="switch", **settings):
    template = (
        TURNS + "{% if add_generation_prompt %}<|turn|>assistant" + GENERATION_PROMPTS[kind] + "{% endif %}"
    )
    settings = {"chat_template": template} | settings
    return load_checkpoint(create_byte_fallback_model(source_directory, directory / "model", **settings))
