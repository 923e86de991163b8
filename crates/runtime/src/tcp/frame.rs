//! Splits messages into interleaved frames and reassembles them.
//!
//! ```text
//! frame = call_id: u64 LE, remaining_bytes: u32 LE, payload
//! ```
//! `remaining_bytes` counts this frame's payload and the rest of its message. The payload has
//! `min(remaining_bytes, FRAME_BYTES)` bytes. A frame whose `remaining_bytes` is a `Signal` has none.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::time::Duration;

use bytes::{Buf, Bytes};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;

use crate::MESSAGE_BYTES_MAX;

pub const FRAME_BYTES: usize = 64 << 10;
/// The `call_id` of heartbeats and padding, which the receiver discards.
pub const PADDING_CALL_ID: u64 = 0;
const HEADER_BYTES: usize = 12;
/// The number of messages longer than one frame that may be incomplete at once.
const PARTIAL_MESSAGE_COUNT_MAX: usize = 8;
/// The frames by which a message must be more urgent to start, for each further incomplete message.
const SLOT_MARGIN_FRAME_COUNT: u32 = 8;
/// Each frame of a message is due this much later than the one before, which is 250 MB/s.
const FRAME_INTERVAL: Duration = Duration::from_nanos(4 * FRAME_BYTES as u64);

/// A frame about a call, which overtakes all messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[repr(u32)]
pub enum Signal {
    /// The handler of a cancellable call is still running. That is no progress.
    Pending = u32::MAX - 2,
    /// The call's message is queued on a connection that moves, or its handler progresses. With
    /// `PADDING_CALL_ID`, a frame arrives slowly, and any call may be queued behind it.
    Progress = u32::MAX - 1,
    /// The sender sends no further frame of the call's large message, and needs none.
    Cancel = u32::MAX,
}

/// What the decoder returns for a call.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Incoming {
    Message(Bytes),
    Signal(Signal),
}

pub enum Outgoing {
    Message(Message),
    Signal(u64, Signal),
}

fn write_header(call_id: u64, remaining_bytes: u32, output: &mut Vec<u8>) {
    output.extend_from_slice(&call_id.to_le_bytes());
    output.extend_from_slice(&remaining_bytes.to_le_bytes());
}

pub struct Message {
    pub call_id: u64,
    pub bytes: Bytes,
    /// That of its next frame.
    pub deadline: Instant,
    /// The message's share of its connection's memory limit.
    pub _permit: Option<OwnedSemaphorePermit>,
}

impl Message {
    fn new(call_id: u64, bytes: Bytes) -> Self {
        Self { call_id, bytes, deadline: Instant::now(), _permit: None }
    }

    pub fn create_padding(length: usize) -> Self {
        Self::new(PADDING_CALL_ID, vec![0; length].into())
    }

    fn write_frame(&mut self, output: &mut Vec<u8>) {
        write_header(self.call_id, self.bytes.len() as u32, output);
        let payload_bytes = self.bytes.len().min(FRAME_BYTES);
        output.extend_from_slice(&self.bytes[..payload_bytes]);
        self.bytes.advance(payload_bytes);
    }
}

#[derive(Default)]
pub struct FrameEncoder {
    signal_frames: Vec<u8>,
    small: VecDeque<Message>,
    /// The large messages that have not started, by deadline and `call_id`.
    waiting: BTreeMap<(Instant, u64), Message>,
    /// At most `PARTIAL_MESSAGE_COUNT_MAX`.
    partial: Vec<Message>,
}

impl FrameEncoder {
    pub fn push_outgoing(&mut self, outgoing: Outgoing) {
        match outgoing {
            Outgoing::Message(message) => self.push_message(message),
            Outgoing::Signal(call_id, signal) => {
                if signal == Signal::Cancel {
                    self.waiting.retain(|_, message| message.call_id != call_id);
                    self.partial.retain(|message| message.call_id != call_id);
                }
                write_header(call_id, signal as u32, &mut self.signal_frames);
            }
        }
    }

    /// Signals progress for each queued message.
    pub fn push_progress(&mut self) {
        let messages = self.small.iter().chain(&self.partial).chain(self.waiting.values());
        let call_ids = messages.map(|message| message.call_id);
        for call_id in call_ids.filter(|&call_id| call_id != PADDING_CALL_ID) {
            write_header(call_id, Signal::Progress as u32, &mut self.signal_frames);
        }
    }

    fn push_message(&mut self, message: Message) {
        if message.bytes.len() <= FRAME_BYTES {
            self.small.push_back(message);
        } else {
            self.waiting.insert((message.deadline, message.call_id), message);
        }
    }

    /// Removes the large message with the earliest deadline among those that may send a frame.
    fn take_earliest_message(&mut self) -> Option<Message> {
        let partial = self.partial.iter().map(|message| message.deadline).zip(0..).min();
        // The later slots need a wider margin, so that equal messages leave some for an urgent one.
        let margin =
            FRAME_INTERVAL * self.partial.len().saturating_sub(1) as u32 * SLOT_MARGIN_FRAME_COUNT;
        if self.partial.len() < PARTIAL_MESSAGE_COUNT_MAX
            && let Some(entry) = self.waiting.first_entry()
            && partial.is_none_or(|(deadline, _)| entry.key().0 + margin < deadline)
        {
            return Some(entry.remove());
        }
        partial.map(|(_, index)| self.partial.remove(index))
    }

    pub fn is_empty(&self) -> bool {
        self.signal_frames.is_empty()
            && self.small.is_empty()
            && self.waiting.is_empty()
            && self.partial.is_empty()
    }

    /// Appends the signals, about one frame's worth of small messages, then one frame of the large
    /// message with the earliest deadline.
    pub fn write_batch(&mut self, output: &mut Vec<u8>) {
        output.extend(std::mem::take(&mut self.signal_frames));
        let end = output.len() + FRAME_BYTES;
        while output.len() < end
            && let Some(mut message) = self.small.pop_front()
        {
            message.write_frame(output);
        }
        if let Some(mut message) = self.take_earliest_message() {
            message.write_frame(output);
            if !message.bytes.is_empty() {
                message.deadline += FRAME_INTERVAL;
                self.partial.push(message);
            }
        }
    }
}

struct PartialMessage {
    call_id: u64,
    remaining_bytes: usize,
    bytes: Vec<u8>,
}

#[derive(Default)]
pub struct FrameDecoder {
    header: [u8; HEADER_BYTES],
    header_length: usize,
    /// The message whose frame is being read, and the payload bytes that the frame still has.
    current: Option<(PartialMessage, usize)>,
    suspended: Vec<PartialMessage>,
    /// Since when bytes have arrived without a slow transfer being reported; see `receive_messages`.
    pub arrival_time: Option<Instant>,
}

fn create_protocol_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

impl FrameDecoder {
    /// Consumes `input`, and appends each signal and completed message to `output`, with its `call_id`.
    pub fn decode(
        &mut self,
        mut input: &[u8],
        output: &mut Vec<(u64, Incoming)>,
    ) -> io::Result<()> {
        loop {
            let (mut message, frame_bytes) = match self.current.take() {
                Some(current) => current,
                None if self.fill_header(&mut input) => match self.begin_frame(output)? {
                    Some(current) => current,
                    None => {
                        self.arrival_time = None;
                        continue;
                    }
                },
                None => return Ok(()),
            };
            let (payload, rest) = input.split_at(frame_bytes.min(input.len()));
            input = rest;
            message.bytes.extend_from_slice(payload);
            message.remaining_bytes -= payload.len();
            if payload.len() < frame_bytes {
                self.current = Some((message, frame_bytes - payload.len()));
                return Ok(());
            }
            self.arrival_time = None;
            if message.remaining_bytes > 0 {
                self.suspended.push(message);
            } else if message.call_id != PADDING_CALL_ID {
                output.push((message.call_id, Incoming::Message(message.bytes.into())));
            }
        }
    }

    /// Returns whether the header is complete.
    fn fill_header(&mut self, input: &mut &[u8]) -> bool {
        let end = HEADER_BYTES.min(self.header_length + input.len());
        input.copy_to_slice(&mut self.header[self.header_length..end]);
        self.header_length = end % HEADER_BYTES;
        end == HEADER_BYTES
    }

    /// Returns `None` for a signal, which it appends to `output`.
    fn begin_frame(
        &mut self,
        output: &mut Vec<(u64, Incoming)>,
    ) -> io::Result<Option<(PartialMessage, usize)>> {
        let mut header = &self.header[..];
        let (call_id, remaining_bytes) = (header.get_u64_le(), header.get_u32_le() as usize);
        let mut signals = [Signal::Pending, Signal::Progress, Signal::Cancel].into_iter();
        if let Some(signal) = signals.find(|&signal| signal as usize == remaining_bytes) {
            if signal == Signal::Cancel {
                self.suspended.retain(|message| message.call_id != call_id);
            }
            output.push((call_id, Incoming::Signal(signal)));
            return Ok(None);
        }
        let message = match self.suspended.iter().position(|other| other.call_id == call_id) {
            Some(index) => self.suspended.swap_remove(index),
            None => self.begin_message(call_id, remaining_bytes)?,
        };
        if message.remaining_bytes != remaining_bytes {
            return Err(create_protocol_error(format!(
                "call_id={call_id} has remaining_bytes={remaining_bytes}, expected {}",
                message.remaining_bytes
            )));
        }
        Ok(Some((message, remaining_bytes.min(FRAME_BYTES))))
    }

    fn begin_message(&self, call_id: u64, length: usize) -> io::Result<PartialMessage> {
        if length > MESSAGE_BYTES_MAX {
            return Err(create_protocol_error(describe_oversize(length)));
        }
        if length > FRAME_BYTES && self.suspended.len() == PARTIAL_MESSAGE_COUNT_MAX {
            return Err(create_protocol_error(format!(
                "call_id={call_id} exceeds the limit of {PARTIAL_MESSAGE_COUNT_MAX} partial messages"
            )));
        }
        Ok(PartialMessage { call_id, remaining_bytes: length, bytes: Vec::with_capacity(length) })
    }
}

pub fn describe_oversize(length: usize) -> String {
    format!("message_bytes={length} exceeds the limit of {MESSAGE_BYTES_MAX}")
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Encodes messages of `lengths`, and returns them with the wire bytes.
    fn encode_messages(lengths: &[usize]) -> (Vec<(u64, Bytes)>, Vec<u8>) {
        let mut encoder = FrameEncoder::default();
        let (mut messages, deadline) = (Vec::new(), Instant::now());
        for (call_id, &length) in (1..).zip(lengths) {
            let bytes: Bytes =
                (0..length as u64).map(|index| (index % 251 + call_id) as u8).collect();
            messages.push((call_id, bytes.clone()));
            encoder.push_message(Message { deadline, ..Message::new(call_id, bytes) });
            encoder.push_message(Message::create_padding(call_id as usize % 2));
        }
        let mut wire = Vec::new();
        while !encoder.is_empty() {
            encoder.write_batch(&mut wire);
        }
        (messages, wire)
    }

    fn decode_messages(wire: &[u8], chunk_bytes: usize) -> io::Result<Vec<(u64, Bytes)>> {
        let (mut decoder, mut output) = (FrameDecoder::default(), Vec::new());
        wire.chunks(chunk_bytes).try_for_each(|chunk| decoder.decode(chunk, &mut output))?;
        let select_message = |(call_id, incoming)| match incoming {
            Incoming::Message(bytes) => Some((call_id, bytes)),
            Incoming::Signal(_) => None,
        };
        Ok(output.into_iter().filter_map(select_message).collect())
    }

    #[test]
    fn boundary_lengths_survive_any_chunking() {
        let lengths = [0, 1, FRAME_BYTES - 1, FRAME_BYTES, FRAME_BYTES + 1, 3 * FRAME_BYTES];
        let (expected, wire) = encode_messages(&lengths.repeat(6));
        for chunk_bytes in [5, HEADER_BYTES, 16 << 10, wire.len()] {
            let mut actual = decode_messages(&wire, chunk_bytes).unwrap();
            actual.sort();
            assert!(actual == expected, "chunk_bytes={chunk_bytes}");
        }
    }

    #[test]
    fn shorter_messages_overtake_a_large_one() {
        let (_, wire) = encode_messages(&[20 * FRAME_BYTES, 2 * FRAME_BYTES, 10]);
        let messages = decode_messages(&wire, 1000).unwrap();
        assert_eq!(messages.iter().map(|message| message.0).collect::<Vec<_>>(), [3, 2, 1]);
    }

    #[test]
    fn urgent_message_passes_a_backlog_that_is_due_later() {
        let (mut encoder, mut wire, now) = (FrameEncoder::default(), Vec::new(), Instant::now());
        let create_message = |call_id, lead_ms| Message {
            deadline: now + Duration::from_millis(lead_ms),
            ..Message::new(call_id, vec![0; 4 * FRAME_BYTES].into())
        };
        (1..=20).for_each(|call_id| encoder.push_message(create_message(call_id, 500)));
        (0..20).for_each(|_| encoder.write_batch(&mut wire));
        let sent_count = decode_messages(&wire, 1000).unwrap().len();
        encoder.push_message(create_message(21, 10));
        (0..4).for_each(|_| encoder.write_batch(&mut wire));
        let messages = decode_messages(&wire, 1000).unwrap();
        assert_eq!(Vec::from_iter(messages[sent_count..].iter().map(|message| message.0)), [21]);
    }

    #[test]
    fn mutated_frames_cause_no_panic_or_unbounded_allocation() {
        let (_, original) = encode_messages(&[0, 3, 1, 0, 20, FRAME_BYTES + 1, 7]);
        let mut random = SmallRng::seed_from_u64(1);
        let mut error_count = 0;
        for _ in 0..5000 {
            let mut wire = original.clone();
            for _ in 0..random.random_range(1..4) {
                wire[random.random_range(0..220)] = random.random();
            }
            match decode_messages(&wire, random.random_range(50..5000)) {
                Ok(messages) => assert!(messages.iter().all(|(_, bytes)| bytes.len() < wire.len())),
                Err(_) => error_count += 1,
            }
        }
        assert!(error_count > 0);
    }

    #[test]
    fn cancelled_messages_do_not_count_as_partial() {
        let (mut encoder, mut wire) = (FrameEncoder::default(), Vec::new());
        for call_id in 1..=20 {
            let bytes = vec![0; 2 * FRAME_BYTES].into();
            encoder.push_message(Message::new(call_id, bytes));
            encoder.push_outgoing(Outgoing::Signal(call_id - 1, Signal::Cancel));
            encoder.write_batch(&mut wire);
        }
        encoder.write_batch(&mut wire);
        assert!(encoder.is_empty());
        let messages = decode_messages(&wire, 1000).unwrap();
        assert_eq!(messages.iter().map(|message| message.0).collect::<Vec<_>>(), [20]);
    }

    #[test]
    fn too_many_partial_messages_are_refused() {
        let mut wire = Vec::new();
        for call_id in 1..=PARTIAL_MESSAGE_COUNT_MAX as u64 + 1 {
            let bytes = vec![0; FRAME_BYTES + 1].into();
            Message::new(call_id, bytes).write_frame(&mut wire);
        }
        assert!(decode_messages(&wire, 4096).unwrap_err().to_string().contains("partial"));
    }
}
