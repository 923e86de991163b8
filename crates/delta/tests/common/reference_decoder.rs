//! A decoder written from `docs/contributor/delta-format.md`, sharing no code with the crate.
//! It panics on invalid input.

const WINDOW_BYTES: usize = 1 << 20;
const RAW_UNIT_BYTES: usize = 16 << 10;

pub fn take_bytes<'a>(input: &mut &'a [u8], length: usize) -> &'a [u8] {
    input.split_off(..length).unwrap()
}

pub fn take_varint(input: &mut &[u8]) -> usize {
    match take_bytes(input, 1)[0] as usize {
        byte @ ..0x80 => byte,
        byte => byte - 0x80 + (take_varint(input) << 7),
    }
}

pub fn compute_checksum(tag: u8, target_size: usize, index: usize, bytes: &[u8]) -> [u8; 4] {
    let (size, index) = ((target_size as u64).to_le_bytes(), (index as u32).to_le_bytes());
    crc32fast::hash(&[&[tag][..], &size, &index, bytes].concat()).to_le_bytes()
}

fn take_column(head: &mut &[u8]) -> Vec<usize> {
    let code = take_varint(head);
    let bytes = if code % 2 == 1 {
        let stored_length = take_varint(head);
        zstd::bulk::decompress(take_bytes(head, stored_length), code / 2).unwrap()
    } else {
        take_bytes(head, code / 2).to_vec()
    };
    let mut column = &bytes[..];
    std::iter::from_fn(|| (!column.is_empty()).then(|| take_varint(&mut column))).collect()
}

fn decode_filtered_frame(mut stored: &[u8], length: usize) -> Vec<u8> {
    let (stride, mut plain) = (take_varint(&mut stored), vec![0u8; length]);
    for plane_index in 0..stride {
        let (offsets, code) = ((plane_index..length).step_by(stride), take_varint(&mut stored));
        let plane = match code / 2 {
            0 => take_bytes(&mut stored, offsets.len()).to_vec(),
            count => zstd::bulk::decompress(take_bytes(&mut stored, count), offsets.len()).unwrap(),
        };
        for (offset, byte) in offsets.zip(plane) {
            let has_prediction = code % 2 == 1 && offset >= stride;
            plain[offset] =
                byte.wrapping_add(if has_prediction { plain[offset - stride] } else { 0 });
        }
    }
    assert!(stored.is_empty());
    plain
}

fn take_stream(head: &mut &[u8], body: &mut &[u8], length: usize) -> Vec<u8> {
    let mut stream = Vec::new();
    while stream.len() < length {
        let plain_length =
            Some(take_varint(head)).filter(|&value| value > 0).unwrap_or(length - stream.len());
        let (stored, unit_length) = match take_varint(head) {
            0 => (take_bytes(body, plain_length), RAW_UNIT_BYTES),
            stored_length => (take_bytes(body, stored_length), stored_length),
        };
        for unit in stored.chunks(unit_length) {
            assert_eq!(take_bytes(head, 4), crc32fast::hash(unit).to_le_bytes());
        }
        if stored.len() == plain_length {
            stream.extend(stored);
        } else if stored[0] <= 32 {
            stream.extend(decode_filtered_frame(stored, plain_length));
        } else {
            stream.extend(zstd::bulk::decompress(stored, plain_length).unwrap());
        }
    }
    stream
}

/// Appends a window of `length` bytes to `target`.
fn decode_window(
    mut head: &[u8],
    body: &mut &[u8],
    base: Option<&[u8]>,
    length: usize,
    target: &mut Vec<u8>,
) {
    let head = &mut head;
    let match_count = if base.is_some() { take_varint(head) } else { 0 };
    let [literal_lengths, length_codes, addresses] =
        [(); 3].map(|()| if match_count > 0 { take_column(head) } else { Vec::new() });
    let get_length = |code: &usize| code / 2 + 4;
    let literals =
        take_stream(head, body, length - length_codes.iter().map(get_length).sum::<usize>());
    let difference_bytes = length_codes.iter().filter(|&code| code % 2 == 1).map(get_length).sum();
    let mut differences = take_stream(head, body, difference_bytes).into_iter();
    assert!(head.is_empty());

    let (mut literals, mut diagonals, mut base_end) = (&literals[..], vec![0; 4], target.len());
    for index in 0..match_count {
        target.extend(take_bytes(&mut literals, literal_lengths[index]));
        let base_offset = match addresses[index] {
            code @ ..4 => target.len().strict_add_signed(diagonals[code]),
            code if code % 2 == 0 => base_end + (code - 4) / 2,
            code => base_end - (code - 3) / 2,
        };
        let diagonal = base_offset as isize - target.len() as isize;
        diagonals.remove(diagonals.iter().position(|&recent| recent == diagonal).unwrap_or(3));
        diagonals.insert(0, diagonal);
        base_end = base_offset + get_length(&length_codes[index]);
        for byte in &base.unwrap()[base_offset..base_end] {
            let is_add = length_codes[index] % 2 == 1;
            target.push(byte.wrapping_add(if is_add { differences.next().unwrap() } else { 0 }));
        }
    }
    target.extend(literals);
}

pub fn decode(mut encoding: &[u8], base: &[u8]) -> Vec<u8> {
    let input = &mut encoding;
    let tag = take_bytes(input, 1)[0];
    assert!(matches!(tag, 0x10 | 0x11 | 0x20 | 0x21));
    let size = take_varint(input);
    let window_count = size.div_ceil(WINDOW_BYTES).max(1);
    let (mut target, mut table) = (Vec::new(), Vec::new());
    for index in 0..window_count {
        let (initial_length, head_length) = (input.len(), take_varint(input));
        let head = take_bytes(input, head_length);
        assert_eq!(take_bytes(input, 4), compute_checksum(tag, size, index, head));
        let length = WINDOW_BYTES.min(size - target.len());
        decode_window(head, input, (tag % 2 == 1).then_some(base), length, &mut target);
        table.extend(((initial_length - input.len()) as u32).to_le_bytes());
    }
    table.extend(compute_checksum(tag, size, window_count, &table));
    assert_eq!(*input, if window_count > 1 { &table[..] } else { &[] });
    target
}
