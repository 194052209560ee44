"""The label column of `orbitmesh status`."""

from orbitmesh.cli.commands import status


def test_label_that_fills_its_column_is_separated_from_its_text(monkeypatch, capsys):
    monkeypatch.setattr(status, "request_admin_api", lambda *_: {})
    monkeypatch.setattr(status, "describe_service", lambda _: [("health", "degraded")])
    monkeypatch.setattr(status, "create_summary", lambda _: [("unresponsive", "store-2")])
    status.show_status()
    assert capsys.readouterr().out == "health      degraded\nunresponsive store-2\n"
