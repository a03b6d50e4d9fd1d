// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import { ICertdaVerifier } from "../ICertdaVerifier.sol";
import { Blake3, OmittedChunks } from "./Blake3.sol";
import { Bls12381, G2_BYTES } from "./Bls12381.sol";
import { Borsh } from "./Borsh.sol";

/// @notice The fields of an amendment that a verifier needs.
struct Amendment {
    uint64 epoch;
    bytes32 previousHash;
    /// Zero if unlimited.
    uint64 retentionMs;
    /// The offset of the first seat change in the encoding.
    uint256 seatChangesStart;
    uint256 seatChangeCount;
    /// The length of the encoding, without its certificate.
    uint256 length;
    /// The part of the kept grants that the encoding lacks.
    OmittedChunks omitted;
}

/// @notice Parses the certified amendments of docs/formats.md. It checks no signature, and leaves
/// the rules for addresses, identity keys, key reuse and proofs of possession to the signers: a
/// quorum that ignores them could install any keys anyway.
library Amendments {
    using Borsh for bytes;

    uint256 private constant SEAT_CHANGE_BYTES = 242;
    uint256 private constant VOTE_KEY_OFFSET = 34;
    /// The attempt, the amendment's hash and the timestamp.
    uint256 private constant COMMIT_BYTES = 48;
    /// What precedes the encoding in the hashed message.
    uint256 private constant DOMAIN_BYTES = 23;

    /// `chainingValues` replace the first chunks of the hashed message that hold only kept grants.
    function readAmendment(
        bytes calldata input,
        bytes memory chainingValues,
        uint256 validatorCount
    ) internal pure returns (Amendment memory amendment) {
        amendment.epoch = input.readInteger(0, 2);
        amendment.previousHash = input.readBytes(2, 32);
        require(input.readInteger(34, 4) == validatorCount, ICertdaVerifier.AddressCount());
        uint256 end = 38;
        for (uint256 index = 0; index < validatorCount; ++index) {
            end += 4 + uint256(input.readInteger(end, 4));
        }
        amendment.seatChangeCount = input.readInteger(end, 4);
        amendment.seatChangesStart = end + 4;
        end += 4 + SEAT_CHANGE_BYTES * amendment.seatChangeCount;
        // The admin change: a key, a signature and a list of hashes.
        uint256 keptGrantBytes = 0;
        if (readOptionTag(input, end++)) {
            keptGrantBytes = 32 * uint256(input.readInteger(end + 96, 4));
            end += 100;
        }
        end = skipKeptGrants(amendment.omitted, chainingValues, end, keptGrantBytes);
        if (readOptionTag(input, end++)) {
            amendment.retentionMs = input.readInteger(end, 8);
            end += 8;
        }
        amendment.length = end;
    }

    /// Checks that the certificate after `amendment` names it, and the epoch that it ends. Returns
    /// the amendment's hash, the signed message, and the certificate from its bitmap's length on.
    function readCommit(
        bytes calldata input,
        Amendment memory amendment,
        bytes32 networkId
    ) internal pure returns (bytes32 hash, bytes memory message, bytes calldata votes) {
        bytes calldata commit = input.readSlice(amendment.length, COMMIT_BYTES);
        votes = input[amendment.length + COMMIT_BYTES:];
        uint64 signingEpoch = votes.readInteger(2, 2);
        require(signingEpoch + 1 == amendment.epoch, ICertdaVerifier.WrongSigningEpoch());
        hash = hashAmendment(input[:amendment.length], amendment.omitted);
        require(commit.readBytes(8, 32) == hash, ICertdaVerifier.WrongHash());
        bytes8 encodedEpoch = Borsh.encodeU64(signingEpoch);
        message = bytes.concat(hex"10000000", "certda/v1/commit", networkId, encodedEpoch, commit);
    }

    /// Returns the changed seats, and checks that `voteKeys` are their keys in uncompressed form.
    function readSeats(
        bytes calldata input,
        Amendment memory amendment,
        uint256 validatorCount,
        bytes calldata voteKeys
    ) internal pure returns (uint256[] memory seats) {
        seats = new uint256[](amendment.seatChangeCount);
        require(voteKeys.length == seats.length * G2_BYTES, ICertdaVerifier.WrongVoteKeys());
        for (uint256 index = 0; index < seats.length; ++index) {
            uint256 start = amendment.seatChangesStart + index * SEAT_CHANGE_BYTES;
            seats[index] = input.readInteger(start, 2);
            require(
                seats[index] < validatorCount && (index == 0 || seats[index - 1] < seats[index]),
                ICertdaVerifier.InvalidSeats()
            );
            bytes32 expectedHash = keccak256(input.readSlice(start + VOTE_KEY_OFFSET, 96));
            bytes memory actual = Bls12381.compressG2(voteKeys[index * G2_BYTES:]);
            require(keccak256(actual) == expectedHash, ICertdaVerifier.WrongVoteKeys());
        }
    }

    /// Fills `omitted`, and returns the offset after the kept grants. No field that the verifier reads
    /// is in an omitted chunk, so the hash binds each of them.
    function skipKeptGrants(
        OmittedChunks memory omitted,
        bytes memory chainingValues,
        uint256 start,
        uint256 length
    ) private pure returns (uint256) {
        unchecked {
            omitted.firstIndex =
                (DOMAIN_BYTES + start + Blake3.CHUNK_BYTES - 1) / Blake3.CHUNK_BYTES;
            omitted.chainingValues = chainingValues;
            uint256 omittedBytes = Blake3.CHUNK_BYTES * (chainingValues.length / 32);
            uint256 omittedEnd = Blake3.CHUNK_BYTES * omitted.firstIndex + omittedBytes;
            require(chainingValues.length % 32 == 0, ICertdaVerifier.Malformed());
            require(
                omittedBytes == 0 || omittedEnd <= DOMAIN_BYTES + start + length,
                ICertdaVerifier.Malformed()
            );
            return start + length - omittedBytes;
        }
    }

    function hashAmendment(
        bytes calldata encoded,
        OmittedChunks memory omitted
    ) private pure returns (bytes32) {
        return
            Blake3.hashLongMessage(
                bytes.concat(hex"13000000", "certda/v1/amendment", encoded),
                omitted
            );
    }

    function readOptionTag(bytes calldata input, uint256 offset) private pure returns (bool) {
        uint64 tag = input.readInteger(offset, 1);
        require(tag <= 1, ICertdaVerifier.Malformed());
        return tag == 1;
    }
}
