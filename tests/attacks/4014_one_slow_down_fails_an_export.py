"""A store answers one request for a commit record with 503, as a busy bucket often does.

Today: `instep export --store` and `instep fork` fail at once, and call the store unavailable.

Right: they repeat the request, as they do their others (D52, D171).

Cause: `look_at` and `unrecorded` (cli/src/saved_data) call `Store::newest_record` once, and the store's client leaves a
503 to its caller.

Control: the request that fails is one for a slice.
"""

from lib_1501 import COUNTED, flaw_in_export
from lib_1701 import Azure, error

from harness import CONTROL, ENVIRONMENT, expect, main, need


class Store(Azure):
    busy_folder = None

    def is_let_in(self, _):
        return True

    def answer(self, request):
        if self.busy_folder and self.busy_folder in request.place:
            self.busy_folder = None
            return error(503, "ServerBusy")
        return super().answer(request)


def scenario(lab):
    store = Store()
    ENVIRONMENT["AZURE_STORAGE_ACCOUNT_KEY"] = "ZHVtbXk="
    run = lab.alone("run", "--store", store.url, program=COUNTED, UNTIL=20)
    need(lambda: run.poll() == 0, "the job to finish", 120)
    store.busy_folder = "/data/" if CONTROL else "/records/"
    flaw = flaw_in_export(lab, 20, "--store", store.url)
    expect(not flaw, f"one 503 has failed the export: {flaw}")


main(scenario)
