"""`orbitmesh model create`: write the stand-in checkpoint."""

from pathlib import Path
from typing import Annotated

import typer

from orbitmesh.errors import UsageError


def create_model(
    directory: Annotated[Path, typer.Argument(metavar="DIR", help="A new or empty directory.")],
    seed: Annotated[int, typer.Option(help="The seed of the weights.")] = 0,
    hot_expert_share: Annotated[
        float | None,
        typer.Option(help="One expert's share of each layer's activations. At 0.4, 80% of tokens pick it."),
    ] = None,
) -> None:
    """Write the stand-in as a Hugging Face Mixtral checkpoint, with its tokenizer and chat template."""
    from orbitmesh.model.checkpoint.stand_in import create_stand_in

    try:
        if directory.exists() and any(directory.iterdir()):
            raise UsageError(f"DIR {directory} is not empty; give a new or empty directory")
        create_stand_in(directory, seed, hot_expert_share)
    except OSError as error:
        raise UsageError(
            f"DIR {directory} is not writable ({error.strerror}); give another directory"
        ) from error
    typer.echo(f"Wrote the stand-in model to {directory}")


def register_commands(app: typer.Typer) -> None:
    group = typer.Typer(help="Create checkpoints.", no_args_is_help=True)
    group.command("create")(create_model)
    app.add_typer(group, name="model")
