"""Entry point of `python -m orbitmesh`."""

from orbitmesh.cli.main import main

if __name__ == "__main__":
    main()
