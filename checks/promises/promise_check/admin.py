"""The admin, whose key an amendment may replace during the run."""

import json
import shutil

from .observer import Observer
from .records import Call, CallLog, get_time_ms
from .settings import Settings

NEXT_ADMIN_KEY_NAME = "next-admin.key"
# For the commands that begin and end a revocation.
REVOCATION_MARGIN_MS = 20_000


class Admin:
    def __init__(self, settings: Settings, log: CallLog) -> None:
        self._settings, self._log = settings, log
        self.key_file = settings.network_directory / "admin.key"
        self.observer = self._create_observer("admin")
        self._change_ms = None
        if settings.admin_change_seconds is not None:
            self._change_ms = settings.start_ms + settings.admin_change_seconds * 1000
        self._first_admin_key = self._read_admin_key()

    def _create_observer(self, name: str) -> Observer:
        """Its network file and state directory start in epoch 0."""
        path = self._settings.work_directory / name
        network_file = shutil.copy(self._settings.network_file, f"{path}-network.toml")
        options = f"--network={network_file}", f"--state-dir={path}-state", "--json"
        return Observer([self._settings.certda, *options], self._log)

    def _read_admin_key(self) -> str:
        output = self.observer.run_command(Call("show_network"), "network", "show")
        return str(json.loads(output)["admin_public_key"])

    def prepare_revocation(self, app_id: str, duration_ms: int) -> bool:
        """Returns whether one admin key stays in force for a revocation that starts now."""
        end_ms = get_time_ms() + duration_ms + REVOCATION_MARGIN_MS
        if self._change_ms is None or end_ms < self._change_ms:
            return True
        self.observer.run_command(Call("update_network"), "network", "update")
        if self._read_admin_key() != self._first_admin_key:
            self._use_former_key(app_id)
            self.key_file = self._settings.network_directory / NEXT_ADMIN_KEY_NAME
            self._change_ms = None
        return False

    def _use_former_key(self, app_id: str) -> None:
        """Revokes `app_id`, and posts with a grant that the amendment has not kept."""
        settings, former_admin = self._settings, self._create_observer("former-admin")
        call = Call("former_admin_revoke", app_id=app_id)
        options = f"--admin-key={self.key_file}", f"--app-id={app_id}"
        former_admin.run_command(call, "app", "revoke", *options)
        self._log.append_call(call)
        call = Call("dropped_grant_post")
        option = f"--app-dir={settings.get_app_directory(settings.apps.dropped_grant[0])}"
        self._create_observer("dropped").run_command(
            call, "post", str(settings.network_file), option
        )
        self._log.append_call(call)
