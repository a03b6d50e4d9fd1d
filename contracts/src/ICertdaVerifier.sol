// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

enum SubjectKind {
    Blob,
    State,
    InvalidEncoding
}

/// @notice What a verified certificate states. The fields that its `kind` lacks are zero.
struct Certificate {
    SubjectKind kind;
    /// The epoch of the committee that signed it.
    uint64 epoch;
    /// Chosen by the signers, so it is no substitute for `block.timestamp`.
    uint64 timestampMs;
    /// For a state, the next header's `previousHeaderHash`.
    bytes32 subjectHash;
    bytes32 appId;
    bytes32 blobId;
    uint64 sequence;
    bytes32 previousHeaderHash;
    bytes32 stateRoot;
    /// The blob that stores the proof of an invalid encoding.
    bytes32 proofBlobId;
}

/// @notice Verifies the certificates and range proofs of one certda network. Each function reverts
/// unless its input is valid. The errors are those of the test vectors.
interface ICertdaVerifier {
    /// @notice `amendmentHash` is the one that `certda network show` prints for `epoch`.
    event EpochStarted(uint64 indexed epoch, bytes32 amendmentHash);

    error Truncated();
    error Malformed();
    error WrongMagic();
    error UnsupportedVersion(uint8 version);
    error WrongNetwork(bytes32 networkId);
    error UnknownEpoch(uint64 epoch);
    error ExpiredEpoch(uint64 epoch);
    error BitmapLength();
    error UnknownSigner();
    error TooFewSigners();
    error InvalidPoint();
    error InvalidSignature();
    error WrongSubject(SubjectKind kind);
    error WrongBlobId();
    error InvalidRange();
    error WrongDataLength();
    error WrongRoot();
    error WrongAncestor();
    error WrongEpoch(uint64 latestEpoch);
    error WrongPreviousHash();
    error WrongSigningEpoch();
    error WrongHash();
    error AddressCount();
    error InvalidSeats();
    error WrongVoteKeys();

    /// @notice Starts the epoch after `latestEpoch`. Anyone may call it.
    /// @param amendment A certified amendment in binary.
    /// @param signatureY As in `verifyCertificate`.
    /// @param voteKeys The vote key of each changed seat, as a G2 point of EIP-2537.
    function submitAmendment(
        bytes calldata amendment,
        bytes calldata signatureY,
        bytes calldata voteKeys
    ) external;

    /// @notice Like `submitAmendment`, for an amendment whose kept grants exceed one transaction.
    /// @param amendment Without the first chunks of its hashed message that hold only kept grants.
    /// @param chainingValues The BLAKE3 chaining value of each of those chunks, in 32 bytes.
    function submitPrunedAmendment(
        bytes calldata amendment,
        bytes calldata signatureY,
        bytes calldata voteKeys,
        bytes calldata chainingValues
    ) external;

    /// @notice The latest epoch that this contract was given. The network may be in a later one.
    function latestEpoch() external view returns (uint64);

    /// @notice How long an epoch's certificates are still accepted after `submitAmendment` ends it.
    function gracePeriodSeconds() external view returns (uint32);

    /// @return amendmentHash The hash that defines `epoch`, which is the network id for epoch 0.
    /// @return retentionMs How long after a certificate's `timestampMs` its blob is stored. Zero if
    /// unlimited.
    /// @return expiresAt The first `block.timestamp` at which its certificates are refused.
    /// 2^64 - 1 for the latest epoch.
    function getEpoch(
        uint64 epoch
    ) external view returns (bytes32 amendmentHash, uint64 retentionMs, uint64 expiresAt);

    /// @param file A certificate file in binary.
    /// @param signatureY The signature's y coordinate in 48 big-endian bytes, which saves gas. A
    /// wrong one makes the call revert. If it is empty, the contract computes it.
    function verifyCertificate(
        bytes calldata file,
        bytes calldata signatureY
    ) external view returns (Certificate memory certificate);

    /// @notice Follows the links from a state whose certificate the caller has verified, and returns
    /// the last of `headers`. It is in that state's chain, even if it has no certificate.
    /// @param headers One or more encoded state subjects, from the state's predecessor backwards.
    function verifyAncestors(
        bytes32 previousHeaderHash,
        bytes calldata headers
    ) external pure returns (uint64 sequence, bytes32 blobId);

    /// @notice Shows that a certified blob id commits to `data` at `offset`. A range proof also
    /// verifies for an invalid encoding, whose bytes no reader can get.
    /// @param file A range proof file in binary.
    /// @param signatureY As in `verifyCertificate`.
    function verifyRangeProof(
        bytes calldata file,
        bytes calldata signatureY
    ) external view returns (Certificate memory certificate, uint256 offset, bytes calldata data);

    /// @notice Like `verifyRangeProof`, for a `blobId` whose certificate the caller has verified.
    /// An opening also verifies for an invalid encoding, whose bytes no reader can get.
    /// @param opening The part of a range proof after its certificate.
    function verifyOpening(
        bytes32 blobId,
        bytes calldata opening
    ) external view returns (uint256 offset, bytes calldata data);
}
