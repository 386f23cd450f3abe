"""What the client raises."""


class Error(Exception):
    """The daemon cannot be reached, went away, or turned the request down."""


class Refused(Error):
    """The request had no effect, and never will."""


class Unknown(Error):
    """The message may yet be delivered. Only a retry with the same id is safe."""
