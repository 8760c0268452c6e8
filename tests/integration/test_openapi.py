"""Checks docs/openapi.yaml against a running controller."""

import jsonschema
import yaml

from api_support import PLAY, write_trace
from harness import REPOSITORY

METHODS = ("get", "post", "put", "patch", "delete")


def forbid_undocumented_fields(node):
    if isinstance(node, dict):
        if "properties" in node:
            node.setdefault("additionalProperties", False)
        for child in node.values():
            forbid_undocumented_fields(child)


class CheckedClient:
    """Validates each request and response, and records the operations that were used."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.document = yaml.safe_load((REPOSITORY / "docs/openapi.yaml").read_text())
        forbid_undocumented_fields(self.document)
        self.resolver = jsonschema.RefResolver.from_schema(self.document)
        self.unused_operations = {
            (method, path) for path, item in self.document["paths"].items()
            for method in METHODS if method in item}

    def resolve_reference(self, node):
        return self.resolver.resolve(node["$ref"])[1] if "$ref" in node else node

    def validate_value(self, value, media_type):
        jsonschema.Draft202012Validator(
            media_type["schema"], resolver=self.resolver).validate(value)

    def call_operation(self, method, path, expected_status, body=None, **parameters):
        self.unused_operations.discard((method, path))
        operation = self.document["paths"][path][method]
        request = (method.upper(), path.format(**parameters), body)
        if isinstance(body, dict):
            content = self.resolve_reference(operation["requestBody"])["content"]
            self.validate_value(body, content["application/json"])
        as_operator = operation.get("security") == [{"operatorToken": []}]
        if as_operator:
            assert self.cluster.send_request(*request).status == 401
        response = self.cluster.send_request(*request, as_operator=as_operator)
        assert response.status == expected_status, response.body

        key = "default" if response.status >= 400 else str(response.status)
        content = self.resolve_reference(operation["responses"][key]).get("content")
        assert bool(content) == bool(response.body)
        if content and content[response.headers.get_content_type()]:
            self.validate_value(response.json(), content[response.headers.get_content_type()])
        return response


def test_every_operation_matches_its_description(cluster, tmp_path):
    cluster.run_command("ingest", write_trace(tmp_path / "trace.csv"), "--work-directory", tmp_path)
    client = CheckedClient(cluster)
    call = client.call_operation
    stream_id = call("post", "/v1/streams", 201, PLAY | {"viewer": 7}).json()["id"]
    call("post", "/v1/streams", 422, PLAY | {"buffer_bytes": 1})
    call("get", "/v1/streams/{id}/media/{playback}", 302, id=stream_id, playback=0)
    call("patch", "/v1/streams/{id}", 200, {"position_s": 30}, id=stream_id)
    call("post", "/v1/streams/{id}/heartbeat", 200, {"startup_s": 0.8}, id=stream_id)
    call("get", "/v1/streams/{id}", 200, id=stream_id)
    call("delete", "/v1/streams/{id}", 204, id=stream_id)
    stream_id = call("post", "/v1/streams", 201, PLAY).json()["id"]
    call("post", "/v1/streams/{id}/takedown", 204, id=stream_id)
    call("get", "/v1/titles/{id}", 200, id="title-0")
    call("get", "/v1/titles/{id}/schedule", 200, id="title-0")
    call("get", "/v1/titles/{id}/subtitles/{language}.vtt", 404, id="title-0", language="eng")
    redirect = call("get", "/v1/titles/{id}/stream.ts", 302, id="title-0")
    call("get", "/v1/titles/{id}/master.m3u8", 404, id="absent")
    call("get", "/v1/titles/{id}/manifest.mpd", 404, id="absent")
    call("get", "/v1/nodes/{node}/streams", 200, node=redirect.headers["Wavelength-Relay"])
    for kind in ("egress", "buffer"):
        call("get", "/v1/resources/{node}/{kind}", 200, node="relay-0", kind=kind)
    call("get", "/v1/resources/{link}", 200, link="relay-0%2Fegress")
    setting = {"kind": "cap", "target": "relay-0%2Fegress"}
    call("put", "/v1/settings/{kind}/{target}", 204, {"rate_bps": 10**8}, **setting)
    for name in ("titles", "regions", "controllers", "relays", "leader", "resources", "monitor",
                 "events", "log", "log/state"):
        call("get", f"/v1/{name}", 200)
    call("delete", "/v1/settings/{kind}/{target}", 204, **setting)
    call("post", "/v1/catalog/fence", 200)
    call("post", "/v1/catalog/rights-check", 204)
    call("get", "/v1/publications/{id}", 200, id="trace")
    call("get", "/v1/publications/{id}/origins", 200, id="trace")
    call("put", "/v1/publications/{id}", 400, id="trace")
    call("patch", "/v1/publications/{id}", 204, b"\n\x04Name", id="trace")
    call("post", "/v1/catalog/refresh", 204)
    backup = call("get", "/v1/catalog/backup", 200).body
    call("delete", "/v1/publications/{id}", 204, id="trace")
    call("post", "/v1/catalog/restore", 200, backup)
    call("post", "/v1/events", 400, b"no message")
    call("get", "/v1/relays/{name}/idle", 404, name="absent")
    call("get", "/metrics", 200)
    call("get", "/healthz", 200)
    assert not client.unused_operations

    for path, item in client.document["paths"].items():
        options = cluster.send_request("OPTIONS", path.replace("{", "").replace("}", ""))
        allowed = set(options.headers["Allow"].lower().split(", ")) - {"head"}
        assert allowed == set(item) & set(METHODS), path
