//! Spare pieces, any one of which makes up for any one piece that is lost.
//!
//! This is a Reed-Solomon code over GF(256) with a Cauchy matrix, after Blömer and others, "An XOR-based
//! erasure-resilient coding scheme" (1995). Spares are numbered after the pieces. A short last piece ends in zeros.

use std::collections::BTreeMap;

/// The spare that has this number.
pub(crate) fn spare(nth: u8, pieces: &[Vec<u8>]) -> Vec<u8> {
    let mut sum = vec![0; pieces[0].len()];
    pieces.iter().zip(0..).for_each(|(piece, at)| add(&mut sum, weight(nth, at), piece));
    sum
}

/// The bytes of the `count` pieces, from any `count` pieces and spares, all of one length.
pub(crate) fn restore(count: u8, mut pieces: BTreeMap<u8, Vec<u8>>) -> Vec<u8> {
    let spares = pieces.split_off(&count);
    let lost = Vec::from_iter((0..count).filter(|at| !pieces.contains_key(at)));
    assert_eq!(spares.len(), lost.len());
    // Each spare is an equation: the weights of the lost pieces, and then what they add up to.
    let equation = |(nth, mut sum): (u8, Vec<u8>)| {
        pieces.iter().for_each(|(&at, piece)| add(&mut sum, weight(nth, at), piece));
        lost.iter().map(|&at| weight(nth, at)).chain(sum).collect()
    };
    let mut rows: Vec<Vec<u8>> = spares.into_iter().map(equation).collect();
    // Every square part of a Cauchy matrix has an inverse, so no pivot is zero.
    for column in 0..rows.len() {
        let mut pivot = vec![0; rows[column].len()];
        add(&mut pivot, inverse(rows[column][column]), &rows[column]);
        for row in &mut rows {
            let factor = row[column];
            add(row, factor, &pivot);
        }
        rows[column] = pivot;
    }
    pieces.extend(lost.iter().zip(rows).map(|(&at, mut row)| (at, row.split_off(lost.len()))));
    Vec::from_iter(pieces.into_values()).concat()
}

fn weight(spare: u8, piece: u8) -> u8 {
    inverse(spare ^ piece)
}

fn add(sum: &mut [u8], factor: u8, bytes: &[u8]) {
    let products = &PRODUCTS[usize::from(factor)];
    sum.iter_mut().zip(bytes).for_each(|(sum, &byte)| *sum ^= products[usize::from(byte)]);
}

fn inverse(of: u8) -> u8 {
    let found = PRODUCTS[usize::from(of)].iter().position(|&product| product == 1);
    found.expect("only zero has no inverse") as u8
}

/// The field's multiplication table, modulo x⁸ + x⁴ + x³ + x² + 1.
static PRODUCTS: [[u8; 256]; 256] = {
    let (mut table, mut cell) = ([[0_u8; 256]; 256], 256);
    while cell < 256 * 256 {
        let (a, b) = (cell / 256, cell % 256);
        let half = table[a / 2][b];
        table[a][b] = (half << 1) ^ ((half >> 7) * 0x1d) ^ (a % 2 * b) as u8;
        cell += 1;
    }
    table
};
