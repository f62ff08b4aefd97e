//! The backward pass. Every tensor is a stretch of one repeating pattern, so one buffer for each type serves them all.

use instep_check::recipe::{self, Model, PERIOD, Term};
use instep_workload::Element;

pub struct Gradient {
    buffers: Vec<(Element, Vec<u8>)>,
    /// For each tensor: its buffer, and its first byte there.
    places: Vec<(usize, usize)>,
}

impl Gradient {
    pub fn new(model: &Model) -> Self {
        let mut buffers: Vec<_> = model.dtypes().into_iter().map(|dtype| (dtype, 0)).collect();
        let mut places = Vec::new();
        for (tensor, &(dtype, elements)) in model.tensors.iter().enumerate() {
            let buffer = buffers.iter().position(|(of, _)| *of == dtype).unwrap_or(0);
            // With one element to spare, for a mismatch in shape.
            buffers[buffer].1 = buffers[buffer].1.max(recipe::phase(tensor) + elements as usize + 1);
            places.push((buffer, recipe::phase(tensor) * dtype.size() as usize));
        }
        let room = |(dtype, elements): (Element, usize)| {
            (dtype, vec![0; elements.next_multiple_of(PERIOD) * dtype.size() as usize])
        };
        Self { buffers: buffers.into_iter().map(room).collect(), places }
    }

    pub fn generate(&mut self, gradient: impl Into<Term>) {
        let pattern = recipe::sum([gradient]);
        for (dtype, buffer) in &mut self.buffers {
            let (period, rest) = buffer.split_at_mut(PERIOD * dtype.size() as usize);
            recipe::write_mean(&pattern, 1, *dtype, period);
            rest.chunks_exact_mut(period.len()).for_each(|chunk| chunk.copy_from_slice(period));
        }
    }

    pub fn bytes(&self, tensor: usize, elements: u64) -> &[u8] {
        let (buffer, start) = self.places[tensor];
        let (dtype, buffer) = &self.buffers[buffer];
        &buffer[start..][..(elements * dtype.size()) as usize]
    }
}
