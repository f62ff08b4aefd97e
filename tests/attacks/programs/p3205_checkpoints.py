"""Lightning trains three epochs of four steps, and saves into FOLDER. The worker is killed once in step DIES_IN."""

import datetime
import time

from lightning.pytorch.callbacks import ModelCheckpoint
from notes import LAB, note, setting
from p1401_lightning import Regression, die_once, make_trainer

FOLDER, BY_TIME = LAB / setting("FOLDER", "out"), setting("BY_TIME")


class Model(Regression):
    def on_train_batch_start(self, *_):
        step = self.global_step + 1
        if step == int(setting("DIES_IN", 0)):
            self.trainer.strategy.job.flush()
            die_once()
        if BY_TIME and step in (3, 8):
            time.sleep(3)


callbacks = [ModelCheckpoint(FOLDER, every_n_train_steps=4)]
if BY_TIME:
    by_time = ModelCheckpoint(FOLDER, train_time_interval=datetime.timedelta(seconds=5))
    callbacks = [by_time, ModelCheckpoint(FOLDER, monitor="val_loss")]
make_trainer(max_epochs=3, num_sanity_val_steps=0, callbacks=callbacks, max_steps=int(setting("STEPS", -1))).fit(
    Model()
)
note("ends", best=[callback.best_model_path for callback in callbacks])
