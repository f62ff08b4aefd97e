//! A store in memory, whose answers are edited as if the wrong thing had been saved.

use std::collections::BTreeMap;
use std::sync::Arc;

use instep_protocol::commit::CommitRecord;
use instep_protocol::coordinator::{StoreAnswer, StoreRequest};
use instep_protocol::piece::{ObjectName, PieceKey};

use super::{Channel, Mangler};

#[derive(Default)]
pub struct Store {
    records: BTreeMap<u64, Arc<CommitRecord>>,
    /// Each with its pieces and its size.
    pub objects: BTreeMap<ObjectName, (Vec<PieceKey>, u64)>,
}

impl Store {
    pub fn answer(&mut self, request: StoreRequest, mangler: &mut Mangler) -> StoreAnswer {
        let answer = match request {
            StoreRequest::Prepare => Some(StoreAnswer::Done),
            StoreRequest::ListRecords => {
                let mut numbers = mangler.pass(Channel::Saved, &Vec::from_iter(self.records.keys().copied()));
                numbers.iter_mut().for_each(|numbers| numbers.sort_unstable());
                numbers.map(StoreAnswer::Records)
            }
            StoreRequest::GetRecord(sequence) => Some(match self.records.get(&sequence) {
                Some(record) => mangler.pass(Channel::Saved, record).map_or(StoreAnswer::Damaged, StoreAnswer::Record),
                None => StoreAnswer::Absent,
            }),
            StoreRequest::CreateRecord { sequence, record } => {
                let is_ours = *self.records.entry(sequence).or_insert_with(|| record.clone()) == record;
                Some(if is_ours { StoreAnswer::Done } else { StoreAnswer::Taken })
            }
            StoreRequest::ListObjects | StoreRequest::FindObjects(_) => {
                let sizes = BTreeMap::from_iter(self.objects.iter().map(|(object, (_, bytes))| (*object, *bytes)));
                mangler.pass(Channel::Saved, &sizes).map(StoreAnswer::Objects)
            }
            StoreRequest::ReadObject(object) | StoreRequest::CopyObject { object, .. } => {
                let (pieces, _) = self.objects.get(&object).cloned().unwrap_or_default();
                mangler.pass(Channel::Saved, &pieces).map(StoreAnswer::Pieces)
            }
            StoreRequest::ListHolds => Some(StoreAnswer::Holds(Vec::new())),
            StoreRequest::DeleteHolds(_)
            | StoreRequest::DeleteDrafts(_)
            | StoreRequest::FillReserve(_)
            | StoreRequest::DrawOnReserve => Some(StoreAnswer::Done),
            StoreRequest::FreeBytes => Some(StoreAnswer::FreeBytes(None)),
            StoreRequest::Delete { records, objects } => {
                self.records.retain(|sequence, _| !records.contains(sequence));
                self.objects.retain(|object, _| !objects.contains(object));
                Some(StoreAnswer::Done)
            }
        };
        answer.unwrap_or_else(|| StoreAnswer::Failed("its answer can't be read".into()))
    }
}
