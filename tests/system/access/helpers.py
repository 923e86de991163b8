"""Editing access rules through the HTTP API."""

from cluster import Client, Json, Node
from operations import send_json


def create_rule(effect: str, user: str, path: str, right: str = "read") -> Json:
    rule = {"effect": effect, "subject": {"user": user}, "right": right, "path": path}
    return {"add_rule": {"rule": rule}}


async def edit_access(admin: Client, *edits: Json) -> None:
    reply = await send_json(admin, "POST", "/v1/access", edits=edits)
    assert reply.get_json() == {"unconfirmed_nodes": {}}


def connect_client(client: Client, node: Node) -> Client:
    return Client(client.session, node.client.url, client.token)
