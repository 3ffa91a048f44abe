"""A dialer's side of the handshake between nodes that do not encrypt. See docs/protocol.md."""

import hmac
import os
from hashlib import blake2b, sha256

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

_NONCE = bytes(12)


class PlainNoise:
    def __init__(self, prologue: bytes, secret: bytes) -> None:
        self._chain = self._hash = b"Plain_NNpsk0_none_AESGCM_SHA256".ljust(32, b"\0")
        self._mix_hash(prologue)
        psk = blake2b(secret, digest_size=32, key=b"plasmid noise psk").digest()
        self._mix_hash(self._mix_key(psk))

    def first_message(self) -> bytes:
        self._mix_hash(nonce := os.urandom(32))
        return nonce + AESGCM(self._mix_key(nonce)).encrypt(_NONCE, b"", self._hash)

    def proof(self, second_message: bytes) -> bytes:
        for mixed in (second_message[:32], bytes(32), b""):
            self._mix_key(mixed)
        return AESGCM(self._chain).encrypt(_NONCE, b"", b"")

    def _mix_hash(self, data: bytes) -> None:
        self._hash = sha256(self._hash + data).digest()

    def _mix_key(self, data: bytes) -> bytes:
        key = hmac.digest(self._chain, data, sha256)
        self._chain = hmac.digest(key, b"\1", sha256)
        return hmac.digest(key, self._chain + b"\2", sha256)
