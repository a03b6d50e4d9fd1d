// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import { ICertdaVerifier } from "../ICertdaVerifier.sol";

uint256 constant G2_BYTES = 256;

/// @notice BLS signatures in G1 with keys in G2, on the precompiles of EIP-2537. Points are in
/// that EIP's encoding, and a field element is its `high` and `low` 32 bytes.
library Bls12381 {
    uint256 internal constant SIGNATURE_BYTES = 48;

    address private constant MODEXP = address(0x05);
    address private constant G1_ADD = address(0x0b);
    address private constant G2_ADD = address(0x0d);
    address private constant PAIRING_CHECK = address(0x0f);
    address private constant MAP_TO_G1 = address(0x10);

    uint256 private constant MODULUS_HIGH = 0x1a0111ea397fe69a4b1ba7b6434bacd7;
    uint256 private constant MODULUS_LOW =
        0x64774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab;
    /// The domain separation tag, followed by its length.
    bytes private constant TAG = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_\x2b";
    bytes private constant G2_GENERATOR =
        hex"00000000000000000000000000000000024aa2b2f08f0a91260805272dc51051"
        hex"c6e47ad4fa403b02b4510b647ae3d1770bac0326a805bbefd48056c8c121bdb8"
        hex"0000000000000000000000000000000013e02b6052719f607dacd3a088274f65"
        hex"596bd0d09920b61ab5da61bbdc7f5049334cf11213945d57e5ac7d055d042b7e"
        hex"000000000000000000000000000000000ce5d527727d6e118cc9cdc6da2e351a"
        hex"adfd9baa8cbdd3a76d429a695160d12c923ac9cc3baca289e193548608b82801"
        hex"000000000000000000000000000000000606c4a02ea734cc32acd2b02bc28b99"
        hex"cb3e287e85a763af267492ab572e99ab3f370d275cec1da1aaa9075ff05f79be";

    /// The precompile is missing on this chain, ran out of gas, or refused its input.
    error PrecompileFailed(address precompile);

    /// Reverts unless `signature`, which is compressed, is valid for the key `-negatedKey`.
    function verifySignature(
        bytes memory message,
        bytes memory negatedKey,
        bytes calldata signature,
        bytes calldata signatureY
    ) internal view {
        bytes memory pairs = bytes.concat(
            decompressSignature(signature, signatureY),
            G2_GENERATOR,
            hashToG1(message),
            negatedKey
        );
        // The precompile fails unless each coordinate is reduced and each point is in its subgroup.
        (bool isSuccess, bytes memory result) = PAIRING_CHECK.staticcall(pairs);
        require(isSuccess, ICertdaVerifier.InvalidPoint());
        require(abi.decode(result, (uint256)) == 1, ICertdaVerifier.InvalidSignature());
    }

    /// Replaces the first of the two G2 points in `operands` with their sum.
    function addG2InPlace(bytes memory operands) internal view {
        bool isSuccess;
        address precompile = G2_ADD;
        assembly {
            let start := add(operands, 32)
            isSuccess := staticcall(gas(), precompile, start, mload(operands), start, G2_BYTES)
            isSuccess := and(isSuccess, eq(returndatasize(), G2_BYTES))
        }
        require(isSuccess, PrecompileFailed(G2_ADD));
    }

    /// Returns the negation of the G2 point at the start of `point`.
    function negateG2(bytes memory point) internal pure returns (bytes memory) {
        uint256[8] memory words = abi.decode(point, (uint256[8]));
        (words[4], words[5]) = negateElement(words[4], words[5]);
        (words[6], words[7]) = negateElement(words[6], words[7]);
        return abi.encode(words);
    }

    /// Returns the 96-byte form of the finite G2 point at the start of `point`. Only one point on
    /// the curve with reduced coordinates has that form, so the caller must check both.
    function compressG2(bytes memory point) internal pure returns (bytes memory) {
        uint256[8] memory words = abi.decode(point, (uint256[8]));
        // The imaginary part of y decides its sign, unless that is zero.
        uint256 index = words[6] | words[7] == 0 ? 4 : 6;
        (uint256 high, uint256 low) = negateElement(words[index], words[index + 1]);
        uint256 flags = isGreater(words[index], words[index + 1], high, low) ? 0xa0 : 0x80;
        uint128 flaggedHigh = uint128(words[2] | (flags << 120));
        return abi.encodePacked(flaggedHigh, words[3], uint128(words[0]), words[1]);
    }

    /// `hash_to_curve` of RFC 9380, with `expand_message_xmd`.
    function hashToG1(bytes memory message) private view returns (bytes memory) {
        bytes32 seed = sha256(abi.encodePacked(bytes32(0), bytes32(0), message, hex"008000", TAG));
        bytes32 first = sha256(abi.encodePacked(seed, hex"01", TAG));
        bytes32 second = sha256(abi.encodePacked(seed ^ first, hex"02", TAG));
        bytes32 third = sha256(abi.encodePacked(seed ^ second, hex"03", TAG));
        bytes32 fourth = sha256(abi.encodePacked(seed ^ third, hex"04", TAG));
        return callPrecompile(G1_ADD, bytes.concat(mapToG1(first, second), mapToG1(third, fourth)));
    }

    function mapToG1(bytes32 high, bytes32 low) private view returns (bytes memory) {
        return callPrecompile(MAP_TO_G1, computePower(uint256(high), uint256(low), hex"01"));
    }

    /// Returns a finite point, which may be off the curve.
    function decompressSignature(
        bytes calldata signature,
        bytes calldata signatureY
    ) private view returns (bytes memory) {
        // The three flags: compressed, infinite, and the larger of y and -y.
        require(signature[0] & 0xc0 == 0x80, ICertdaVerifier.InvalidPoint());
        bool needsLarger = signature[0] & 0x20 != 0;
        (uint256 xHigh, uint256 xLow) = decodeElement(signature);
        xHigh &= type(uint128).max >> 3;
        (uint256 yHigh, uint256 yLow) = signatureY.length == 0
            ? computeY(xHigh, xLow)
            : decodeElement(signatureY);
        (yHigh, yLow) = selectSign(yHigh, yLow, needsLarger);
        return abi.encode(xHigh, xLow, yHigh, yLow);
    }

    function decodeElement(bytes calldata encoded) private pure returns (uint256, uint256) {
        require(encoded.length == SIGNATURE_BYTES, ICertdaVerifier.InvalidPoint());
        return (uint128(bytes16(encoded)), uint256(bytes32(encoded[16:])));
    }

    /// Returns the larger or the smaller of y and -y.
    function selectSign(
        uint256 high,
        uint256 low,
        bool needsLarger
    ) private pure returns (uint256, uint256) {
        // The precompile would read (0, 0) as the point at infinity.
        bool isValid = high | low != 0 && isGreater(MODULUS_HIGH, MODULUS_LOW, high, low);
        require(isValid, ICertdaVerifier.InvalidPoint());
        (uint256 negatedHigh, uint256 negatedLow) = negateElement(high, low);
        bool isLarger = isGreater(high, low, negatedHigh, negatedLow);
        return isLarger == needsLarger ? (high, low) : (negatedHigh, negatedLow);
    }

    /// Returns (x^3 + 4)^((p + 1) / 4), which is a square root of x^3 + 4 if one exists.
    function computeY(uint256 xHigh, uint256 xLow) private view returns (uint256, uint256) {
        (uint256 high, uint256 low) = abi.decode(
            computePower(xHigh, xLow, hex"03"),
            (uint256, uint256)
        );
        unchecked {
            low += 4;
            if (low < 4) ++high;
        }
        bytes memory exponent = abi.encodePacked(
            uint128(MODULUS_HIGH >> 2),
            (MODULUS_HIGH << 254) | ((MODULUS_LOW + 1) >> 2)
        );
        return abi.decode(computePower(high, low, exponent), (uint256, uint256));
    }

    /// The element must be reduced.
    function negateElement(uint256 high, uint256 low) private pure returns (uint256, uint256) {
        if (high | low == 0) return (0, 0);
        unchecked {
            return (MODULUS_HIGH - high - (low > MODULUS_LOW ? 1 : 0), MODULUS_LOW - low);
        }
    }

    function isGreater(
        uint256 high,
        uint256 low,
        uint256 otherHigh,
        uint256 otherLow
    ) private pure returns (bool) {
        return high > otherHigh || (high == otherHigh && low > otherLow);
    }

    /// Returns a power modulo the field's prime, as a field element.
    function computePower(
        uint256 high,
        uint256 low,
        bytes memory exponent
    ) private view returns (bytes memory) {
        bytes memory input = abi.encodePacked(
            uint256(64),
            exponent.length,
            uint256(64),
            high,
            low,
            exponent,
            MODULUS_HIGH,
            MODULUS_LOW
        );
        return callPrecompile(MODEXP, input);
    }

    function callPrecompile(
        address precompile,
        bytes memory input
    ) private view returns (bytes memory) {
        (bool isSuccess, bytes memory output) = precompile.staticcall(input);
        // A call of an address without a precompile succeeds, and returns nothing.
        require(isSuccess && output.length > 0, PrecompileFailed(precompile));
        return output;
    }
}
