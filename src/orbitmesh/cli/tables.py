"""Tables on standard output."""

import typer

_TABLE_WIDTH = 110


def print_table(title: str, columns: list[str], rows: list[list[object]]) -> None:
    from rich import box
    from rich.console import Console
    from rich.table import Column, Table

    table = Table(
        *(Column(header, overflow="fold") for header in columns), box=box.SIMPLE_HEAD, show_edge=False
    )
    for row in rows:
        table.add_row(*map(str, row))
    typer.echo(f"\n{title}")
    Console(width=_TABLE_WIDTH, markup=False).print(table)
