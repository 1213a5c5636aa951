"""cinder_services.py FOLDER: Cinder's real API, scheduler and volume service, in one process.

FOLDER has cinder.conf. In place of Glance, an image is the file ID in it, described by ID.json.
"""

import serving

import hashlib
import json
import shutil
import sys
import uuid
from pathlib import Path

import webob
from cinder import objects

objects.register_all()

from cinder import context, rpc, service  # noqa: E402
from cinder.api.middleware import auth, fault  # noqa: E402
from cinder.api.v3 import router  # noqa: E402
from cinder.common import config  # noqa: E402
from cinder.db import migration  # noqa: E402
from cinder.image import glance  # noqa: E402
from cinder.volume import api  # noqa: E402

FOLDER = Path(sys.argv[1])


class Images:
    temp_images = None

    def show(self, _context, image_id):
        contents = (FOLDER / image_id).read_bytes()
        return {
            "id": image_id,
            "status": "active",
            "container_format": "bare",
            "size": len(contents),
            "checksum": hashlib.md5(contents).hexdigest(),
            "properties": {},
            **json.loads((FOLDER / f"{image_id}.json").read_text()),
        }

    def get_location(self, _context, _image_id):
        return None, None

    def download(self, _context, image_id, data):
        data.write((FOLDER / image_id).read_bytes())

    def create(self, _context, description):
        image_id = str(uuid.uuid4())
        (FOLDER / f"{image_id}.json").write_text(json.dumps(description))
        return {**description, "id": image_id}

    def update(self, _context, image_id, _description, data, **_):
        with (FOLDER / image_id).open("wb") as file:
            shutil.copyfileobj(data, file)


class Cinder:
    def __init__(self):
        config.CONF(["--config-file", str(FOLDER / "cinder.conf")], project="cinder")
        serving.log_to_stderr(config.CONF, "cinder")
        glance.GlanceImageService = Images
        # Only Nova may delete a running VM's attachment, and there is no Keystone to vouch for it.
        api.API.is_service_request = staticmethod(lambda _context: True)
        migration.db_sync()
        rpc.init(config.CONF)
        service.Service.create(binary="cinder-scheduler").start()
        volumes = service.Service.create(
            host="cinder@pond", binary="cinder-volume", service_name="pond", coordination=True
        )
        volumes.start()
        assert volumes.manager.driver.initialized
        volumes.manager.publish_service_capabilities(context.get_admin_context())
        self.api = fault.FaultWrapper(auth.NoAuthMiddleware(router.APIRouter()))

    def request(self, method, path, body):
        headers = {"X-Auth-Token": "user:0a", "OpenStack-API-Version": "volume 3.68"}
        request = webob.Request.blank(f"/0a/{path}", base_url="http://localhost/v3")
        request.headers.update(headers)
        request.method = method
        if body:
            request.content_type, request.json = "application/json", body
        response = request.get_response(self.api)
        return response.status_int, response.json if response.body else None


serving.serve(Cinder())
