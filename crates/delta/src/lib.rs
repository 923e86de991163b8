//! Delta codec: encode, compose, apply and signatures.
