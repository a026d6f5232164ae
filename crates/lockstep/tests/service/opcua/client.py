"""An OPC UA client on asyncua: client.py URL [TOKEN [CERTIFICATE]].

Each line of stdin names a method of `Desk` and its arguments. The answer is a line of JSON, or the name of a refusal.
The first line is that of the login. With the server's certificate, the connection is encrypted.
"""

import asyncio
import contextlib
import json
import logging
import random
import sys
from collections.abc import Awaitable
from pathlib import Path
from typing import Any
from unittest import mock

from asyncua import ua
from asyncua.client.client import Client
from asyncua.common.node import Node
from asyncua.crypto.cert_gen import setup_self_signed_certificate
from asyncua.crypto.security_policies import SecurityPolicyBasic256Sha256
from asyncua.ua.attribute_ids import AttributeIds
from asyncua.ua.ua_binary import struct_from_binary, struct_to_binary
from asyncua.ua.uaerrors import UaError, UaStatusCodeError
from cryptography.x509.oid import ExtendedKeyUsageOID


async def connect(url: str, token: str = "", certificate: str = "") -> Client:
    client = Client(url, timeout=50, watchdog_intervall=50)
    if token:
        client.set_user("anybody")
        client.set_password(Path(token).read_text())
    if certificate:
        key, own = Path("client.pem"), Path("client.der")
        uses = [ExtendedKeyUsageOID.CLIENT_AUTH]
        await setup_self_signed_certificate(key, own, client.application_uri, "desk", uses, {})
        await client.set_security(SecurityPolicyBasic256Sha256, own, key, server_certificate=certificate)
    await client.connect()
    return client


def shown(value: ua.DataValue) -> dict[str, Any]:
    time = value.SourceTimestamp
    return {
        "value": value.Value and value.Value.Value,
        "status": (value.StatusCode or ua.StatusCode()).name,
        "time_ms": time and round(time.timestamp() * 1000),
    }


class Desk:
    def __init__(self, client: Client) -> None:
        self.client = client
        self.changes: dict[str, list[Any]] = {}

    def node(self, name: str) -> Node:
        return self.client.get_node(ua.NodeId(ua.String(name), ua.Int16(2)))

    def datachange_notification(self, node: Node, val: Any, data: Any) -> None:
        self.changes.setdefault(str(node.nodeid.Identifier), []).append(shown(data.monitored_item.Value))

    def event_notification(self, event: Any) -> None:
        self.changes.setdefault("events", []).append([event.Message.Text, event.Severity])

    def status_change_notification(self, status: ua.StatusChangeNotification) -> None:
        self.changes.setdefault("breaks", []).append(status.Status.name)

    async def browse(self, folder: str) -> list[str]:
        node = await self.client.nodes.objects.get_child(ua.RelativePath.from_string(f"/2:Railway/2:{folder}"))
        return sorted(it.BrowseName.Name for it in await node.get_children_descriptions())

    async def describe(self, name: str) -> dict[str, Any]:
        node = self.node(name)
        return {
            "type": (await node.read_data_type_as_variant_type()).name,
            "is_writable": ua.AccessLevel.CurrentWrite in await node.get_access_level(),
        } | {(await it.read_browse_name()).Name: await it.read_value() for it in await node.get_properties()}

    async def read(self, name: str) -> dict[str, Any]:
        return shown(await self.node(name).read_data_value(raise_on_bad_status=False))

    async def write(self, name: str, value: str, seconds: str = "50") -> str:
        """The request tells the server its time-out, and this waits for the server's answer beyond that."""
        request, written = ua.WriteRequest(), ua.DataValue(ua.Variant.from_python(json.loads(value)))
        request.Parameters.NodesToWrite = [
            ua.WriteValue(self.node(name).nodeid, AttributeIds.Value, Value=written)
        ]
        protocol: Any = self.client.uaclient.protocol
        token = self.client.uaclient.session.authentication_token
        answer = await protocol._send_request(request, float(seconds), authentication_token=token)
        protocol.check_answer(answer, "")
        return str(struct_from_binary(ua.WriteResponse, answer).Results[0].name)

    async def watch(self, *names: str) -> str:
        subscription = await self.client.create_subscription(20, self)
        await subscription.subscribe_events(queuesize=100)
        for name in names:
            await subscription.subscribe_data_change(self.node(name), queuesize=1000)
        return "Good"

    async def seen(self, name: str) -> list[Any]:
        return self.changes.get(name, [])

    async def garble(self, count: str) -> int:
        """Sends requests of each kind with a few bytes changed. Returns how many failed."""
        chance, failures = random.Random(1), 0

        def garbled(request: Any) -> bytes:
            body = bytearray(struct_to_binary(request))
            start = len(struct_to_binary(request.RequestHeader))
            for _ in range(chance.randrange(3)):
                place = chance.randrange(start, len(body))
                body[place : place + 4] = chance.choice([chance.randbytes(4), b"\xff\xff\xff\x7f", bytes(4), b""])
            return bytes(body)

        for _ in range(int(count)):
            desk = Desk(await connect(sys.argv[1]))
            subscription = await desk.client.create_subscription(10, desk)
            steps: list[Awaitable[Any]] = [
                desk.browse("Inputs"),
                desk.read("track"),
                desk.write("track", "true"),
                desk.watch("track"),
                subscription.subscribe_data_change(desk.node("signal")),
                subscription.deadband_monitor(desk.node("limit"), 1.0),
                subscription.subscribe_events(),
                desk.node("track").read_raw_history(),
                desk.client.nodes.server.call_method(ua.NodeId(ua.Int32(11492)), ua.UInt32(1)),
            ]
            with mock.patch("asyncua.client.ua_client.struct_to_binary", garbled):
                all_steps = [asyncio.wait_for(step, 0.2) for step in steps]
                outcomes = await asyncio.gather(*all_steps, return_exceptions=True)
            failures += sum(isinstance(it, Exception) for it in outcomes)
            with contextlib.suppress(Exception):
                await desk.client.disconnect()
        return failures


async def answer(work: Any) -> Any:
    try:
        return await work
    except UaStatusCodeError as refusal:
        return ua.StatusCode(refusal.code).name
    except (OSError, UaError) as failure:
        return repr(failure)


async def main() -> None:
    logging.disable()
    client = await answer(connect(*sys.argv[1:]))
    print(json.dumps(client if isinstance(client, str) else "Good"), flush=True)
    desk = Desk(client)
    while words := (await asyncio.to_thread(sys.stdin.readline)).split():
        print(json.dumps(await answer(getattr(desk, words[0])(*words[1:]))), flush=True)


asyncio.run(main())
