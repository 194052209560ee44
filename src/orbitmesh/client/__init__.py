"""The client that resumes a reply at any station, and the chat and the gateway that use it."""
